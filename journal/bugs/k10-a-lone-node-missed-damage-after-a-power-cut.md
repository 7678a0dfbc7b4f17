# K10: a lone node took damage to its log's end for a torn write

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** It was reasoned, and not run: a power cut that also damaged the last 250 ms of the log left no sign.

**Cause.** The mark of where the log ends was synced only four times a second.

**Fix.** A node without peers syncs it before it acknowledges anything.

**Test.** `a_lone_node_syncs_where_its_log_ends_after_each_sync_of_the_log`, in the process tests. `replica`'s `damage.rs` shows that a log which falls short of its mark is refused.

**What is left.** An older log under a store that a release without the mark's twin last used. If that log has all that the store has, the two are byte for byte what a crash at the earlier time would have left. No program can refuse one and open the other.
It ends with the first write under this release. The expected failure is `a_node_alone_notices_an_older_log_beside_a_store_that_has_no_mark_of_it`, in the process tests.

**Cost.** A lone node's writes take about twice as long. The median of 500 inserts by one client was 2.2, 1.7 and 3.7 ms before, and 3.2, 4.3 and 8.5 ms after, on debug builds run in turn on a busy machine. Nodes with peers pay nothing.
