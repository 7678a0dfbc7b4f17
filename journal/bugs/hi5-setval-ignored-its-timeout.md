# `setval` and `RESTART IDENTITY` ignored their timeout (hi5)

**Found by** an outside check of histories under faults.

**How it showed.** On a node that had lost the others, they took 10 s under a timeout of 1 s.

**Cause.** Each step looked at the time for itself, and there were two deadlines. A change of the catalog heeded only the one that DDL set.

**Fix.** A statement has one `Deadline` (`query/src/deadline.rs`), which the session and the engine share. Every message runs under `Canceller::supervise`, which drops the work at its deadline or cancellation, wherever it waits. A step that may be taking effect holds a shield, and ends by the deadline itself, with `40003`.

A check in each waiting step was not chosen, since that is the design that kept missing some. Nor was dropping a write that has been sent: its session would not know which shards to doubt.

**Test.** `setting_a_sequence_ends_at_its_timeout`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** A timer for each statement that waits, where a session had one for life, and a look at the clock for each batch of rows. Neither was measured.
