# A broken link dropped a cancellation (cr9)

**Found by** an outside test of a cluster with one broken link.

**How it showed.** A `DELETE` that was cancelled through another node went on, and committed.

**Cause.** That node asked each peer only directly.

**Fix.** After 0.1 s it also asks by way of two others. A cancellation has a random number, so that a late copy does not end the next statement.

**Test.** `a_cancellation_goes_round_a_broken_link_and_ends_only_one_statement`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** Two more calls for each peer that is slow to answer. The message between nodes has changed.
