# Results held three times the memory that they were charged

**Found by** an outside review of caches (ca1).

**How it showed.** Counts over a join, each of which had taken one write, grew a node by over 300 MiB under `--cache-memory 128MiB`, while it counted 116.

**Cause.** A state that stays unpacked was taken to weigh twelve times its packed bytes. A join's group packs into two dozen, and unpacked has a struct, an entry of an index, and a whole node of a B-tree.

**Fix.** A state, or a shared subplan, is weighed by its structure when it is packed (`view/src/dataflow/bulk.rs`). The allocator's count was not used: admission needs the weight before the state is live, and the simulator has no such count.
The same script now grows the node by 107 MiB, of which it counts 121.

**Test.** `view/src/dataflow/tests/mod.rs`: `a_live_circuit_takes_no_more_memory_than_it_is_charged` holds five shapes' weights against the allocator's count.

**Cost.** Fewer such results fit the same budget. Packing a state of over 4 KiB walks it once more, which was not timed.
