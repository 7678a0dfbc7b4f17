# Binding and planning ignored the timeout and cancellation

**How it showed.** A statement of 7 MB was bound for half a minute with `statement_timeout = 100`, and as long after it was cancelled.
Two of them shut out every other large statement meanwhile.

**Cause.** Nothing in the binder or the planners asked whether to go on, and most of their functions cannot fail.

**Fix.** They all copy or visit nodes through a few functions, and those now pass a checkpoint (`value/src/planning.rs`). Every thousandth, and
the next after 128 KiB of growth, looks at the deadline, the client and the memory. If the work must end, the stack is unwound to where it began, which is
safe because that work changes nothing else. Work on another thread ends once nobody waits for it. Binding has turns apart from parsing.

One statement's parsing still cannot be stopped. It is linear, and took 3 s for the largest in a debug build on a loaded machine. Its client [no longer waits for that](a-long-statement-waited-for-its-parser.md).

**Test.** `crates/tributary/tests/process/memory.rs`, `binding_obeys_the_timeout_and_gives_up_its_turn_with_its_client`, and the one in `planning.rs`.

**Cost.** A `Parse` that takes longer to bind than `statement_timeout` now fails, as in PostgreSQL.
