# A `SIGTERM` during an upgrade's wait was as bad as a crash

**How it showed.** By reading, and then in the simulator. A node was stopped while [an upgrade](an-upgrade-kept-what-a-loss-had-left-wrong.md) kept its clients waiting, and another replica of its shard was dead.
Started again, it could not help that shard, which took no writes.

**Cause.** Only a node that had finished starting handed over what it led and said farewell. An upgrade holds that up for as long as ten seconds, while its replicas are at work.

**Fix.** Whoever starts a node is given its replicas as soon as it is admitted (`Node::start_telling`), and stops those.

**Test.** `crates/sim/tests/sim/upgrades.rs`: `a_node_stops_cleanly_while_an_upgrade_keeps_its_clients_waiting`. It uses the simulator's stop. No test sends the signal to a process during that wait.
A review did so by hand, to eight nodes that waited for a ninth. Each ended in about a second at most, and all rows were there afterwards.
