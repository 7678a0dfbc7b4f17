# ad24: among a few nodes, one slow link delayed every write

**Who found it.** An outside review of the limits that the manual admitted. A run of the runbook found the same among five nodes, if the link was that of the sequencer's leader.

**How it showed.** With 100 ms more each way at one node of three, every write took over 200 ms, and `status` showed nothing.

**Cause.** Only a parent complained of a slow link, by comparing its children. That needs five nodes, and the sequencer's leader has no parent.

**Fix.** When an epoch is slow to settle, a node times its link to that leader, and has the others time theirs (`epoch/src/lease/distance.rs`). If ten round trips in a row take 20 ms, and eight times as long as each of another node's ten,
it stands aside until one does not. The leader does if that holds for each of its peers, of which it tries four. A link between zones is not held against one within a zone.

**An attempt that failed.** We first timed the soundings' echoes, which wait for the workers. An overloaded node then passed for a distant one, was no longer waited for, and fell ever further behind.
Three stories in `pools.rs` caught that. The pings now have the leases' lane and thread.

**Another.** We then held five trips against the other nodes' quickest. Where every link stalls by chance, as on a busy machine, that marked a sound node.

**Test.** The last four in the simulator's `links.rs`. In the script that found it, a write takes 5 ms before and after.

**Cost.** Such a node has no lease, so each of its reads takes a round trip. That now includes the third of three zones, if it is eight times as far away as the other two are apart.
