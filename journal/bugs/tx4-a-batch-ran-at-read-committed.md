# A batch ran at `READ COMMITTED`, whatever its session's level (tx4)

**Found by** an outside comparison of transactions with PostgreSQL.

**How it showed.** Under a default of `SERIALIZABLE`, two updates without `BEGIN` saw one row from before another transaction, and one from after it.

**Cause.** Writes by key were deferred at any level, and deferred writes that read run at `READ COMMITTED`.

**Fix.** Above that level, only one statement, or a batch that reads nothing, is deferred. Any other is a transaction at the session's level.

**Test.** The last of `crates/node/tests/isolation/keys.rs`, which failed before.

**Cost.** Such a batch can now get `40001`, as in PostgreSQL. Unmeasured otherwise.
