# DDL ran twice after its answer was lost (co5)

**Found by** an outside review of schema changes.

**How it showed.** One `DROP TABLE` also dropped the table that another session had made under that name since.

**Cause.** The sequencer remembers 256 swaps. It rejected the repeat of an older one, and the node took that for a lost race.

**Fix.** A rejection means a lost race only if at most 256 versions have followed, and the sequencer has the same leader, since a new one may have rebuilt its state. Otherwise it is `40003`.
That needs no record of which tries were answered.

**Test.** `crates/node/tests/migrations/fences.rs`: `a_change_whose_answer_is_lost_and_then_forgotten_is_not_made_again`, for lone DDL, a `COMMIT` and `setval`.

**Cost.** DDL that loses a race during the sequencer's election gets `40003`, where it used to start again.
