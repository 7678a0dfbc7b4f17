# A call that had waited for a lock went on to a paused replica

**How it showed.** `transactions_that_queue_behind_a_paused_node_are_not_held_up_further` failed for one of its seeds, with a write
that took 1.4 s, when a fix elsewhere had changed the order of events.

**Cause.** The leader had queued the call on a lock for longer than its timeout. It answered the probe that followed, and yet the next
call went to another replica, which was the paused one. No news of a leader could end that wait, since the leader had not changed.

**Fix.** After a timeout, a leader that answers the probe is called again (`shard/src/client/route.rs`).

**Test.** `crates/shard/tests/cluster/writes.rs`: the test above, unchanged.
