# A node was `up` beside damage that it had not read

**How it showed.** A node with 600 MB was stopped, bytes near the end of its store were overwritten, and it was started. It was `up` and the others were `safe to stop`, although it was no good copy.

**Cause.** Opening read only the first 256 MB of the store and of the log, and the scrub takes days over the rest.

**Fix.** Opening reads the whole log. The scrub goes on from where opening stopped in the store, with no pauses until it has reached the end, and the node is `recovering` until then
(`Store::is_verified`). It votes and answers meanwhile, as before.

**Test.** `crates/store/tests/damage.rs`: `a_large_store_is_verified_only_once_it_has_all_been_read`. `crates/sim/tests/sim/operations.rs`: `a_node_counts_only_once_it_has_read_its_disk_and_serves_meanwhile`.

**Cost.** After each start one thread reads the whole store. Until it has, the node owns no cached keys, is given no replicas or leaderships, and a rolling restart waits.
Three nodes of 1.9 GB each, on a disk in memory, were all `up` 2.5 to 2.7 s after a restart, where it had been 0.9 to 1.4 s. Reads, cached queries and writes were answered after 1.1 s.
On a real disk it takes as long as reading the store does.
