# A `COPY` in batches outlasted its timeout

**Found by** a review of what earlier fixes left open.

**How it showed.** When its node was cut off midway, it took 31 s under a timeout of 2 s.

**Cause.** Each batch, and the wait for it to show, had 30 s of its own.

**Fix.** Those end at the statement's limit, which now lasts through all of its messages.

**Test.** `a_copy_in_batches_ends_at_its_timeout_if_its_node_is_cut_off_meanwhile`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** A batch that is under way at the timeout has an unknown outcome.
