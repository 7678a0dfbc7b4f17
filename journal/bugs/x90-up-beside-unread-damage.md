# A node was `up` beside damage that it had not read

**How it showed.** A node with 600 MB was stopped, bytes near the end of its store were overwritten, and it was started. It was `up` and the others were `safe to stop`, although it was no good copy.

**Cause.** Opening read only the first 256 MB of the store and of the log, and the scrub takes days over the rest.

**Fix.** Opening reads the whole log. The scrub goes on from where opening stopped in the store, with no pauses until it has reached the end, and the node is `recovering` until then
(`Store::is_verified`). It votes and answers meanwhile, as before.

**Test.** `crates/store/tests/damage.rs`: `a_large_store_is_verified_only_once_it_has_all_been_read`. `crates/sim/tests/sim/operations.rs`: `a_node_counts_only_once_it_has_read_its_disk_and_serves_meanwhile`.

**Cost.** After each start one thread reads the whole store. Until it has, the node owns no cached keys, is given no replicas or leaderships, and a rolling restart waits.
Three nodes of 1.9 GB each, on a disk in memory, were all `up` 2.5 to 2.7 s after a restart, where it had been 0.9 to 1.4 s. Reads, cached queries and writes were answered after 1.1 s.
On a real disk it takes as long as reading the store does.

**Second fix.** That cost grew with the data: with 186 million rows a restarted node was `up` only after 63 to 79 s. Yet a node checks every page that it reads, so it can do no harm by leading.
Only an operator's decision to stop *another* node rests on the unread pages. So the node is now up as soon as it has caught up, and the first round gives way to readers as [a copy](../parcels.md) does.
`tributary status` asks each node, shows it as `checking`, and counts it as no good copy. A script that waits for every node to be `up` therefore still waits for the check.

A state in the membership was the other way. It would have been stored, and sent to every node, for the sake of one command. The test now also requires that the node leads and owns keys after 5 s.

One node with 53 million rows, on cores that were crowded with other work, led after 3.9 s and ended its check after 65 s (one run). Damage that the check finds is still repaired as a whole:
the node sets its directory aside, and is sent every replica again. RocksDB's files hold several shards each, and it cannot compact past a bad page.
