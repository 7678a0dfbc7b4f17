# Two deletes deadlocked through their cascades (tx24)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** Two users who followed each other were deleted at once, and one transaction got `40P01`.

**Cause.** Each foreign key locks its own children, so there is no one order. Sorting would not help across several levels.

**Fix.** A statement that reaches children, and is a deadlock's victim, gives up its own locks and starts again. After eight times the deadlock is taken for its transaction's.

**Test.** `two_deletes_do_not_deadlock_through_their_cascades`, in `crates/node/tests/isolation/needless.rs`.

**Cost.** Such a statement reports a real deadlock after nine searches in place of one, which are at least 25 ms apart.
