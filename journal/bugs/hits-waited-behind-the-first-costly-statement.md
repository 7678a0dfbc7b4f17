# Hits waited 40 ms behind the first costly statement

**How it showed.** On a node whose threads each began a long evaluation, after ten seconds without any, cached reads waited for 20 to 40 ms.

**Cause.** The overseer relieves a thread that it finds in the same task twice. Until it had relieved one, it looked only every 20 ms, or every 200 ms on an idle node.

**Fix.** It looks every 3 ms whenever there are clients, and the first request wakes it (`host/src/workers/relief.rs`). Too many relieved threads get statements refused, and a
burst of statements of under 20 ms should not come to that. So until a task has held up its worker for 40 ms, only as many threads are relieved as there are workers.
If more costly statements than that begin at once, hits still wait that long, once. The 40 ms are twice the old 20, since a task may now share its core with a relieved thread.
That is reckoned and not measured: on busy cores, such bursts are partly refused with or without this fix.

**Test.** `crates/host/src/workers/tests.rs`, `the_overseer_does_not_nap_while_there_are_clients`.

**Cost.** A node with clients wakes one thread 330 times a second, where it was 50. When more costly statements begin at once than there are threads, hits can wait 50 ms, where it was 40.
