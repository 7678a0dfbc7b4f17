# Drained nodes took replicas again

**How it showed.** Two drained nodes stalled for two seconds, were retired, stopped, and were restarted by their supervisor. They joined as new nodes and were
given replicas. The operator, who had been told that they held nothing, switched both off, and a shard lost its majority.

**Cause.** The sequencer forgets a drained node that is down, and took any address that it did not know for a new node.

**Fix.** A node that starts says which id its disk last had. If that has been retired, it joins as draining (`epoch/src/sequencer/ledger.rs`). So this holds too for
one that was dead all through its drain, or that comes back on an older disk. A node that has set a damaged disk aside has lost its id with it, and says only that it had one. Only an empty directory makes a new node.

**Test.** `crates/sim/tests/sim/operations.rs`: `a_drained_node_takes_no_replicas_until_its_directory_is_emptied` and `a_drained_node_that_has_set_its_disk_aside_takes_no_replicas`.

**Cost.** The sequencer's log has one more request, which an earlier version cannot read. A drained node can no longer be put back to work by restarting it.
