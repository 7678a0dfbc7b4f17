# A read went ahead when the root was silent

**Found by** the author of [the fix for de1](de1-a-pool-went-back-between-nodes.md), who left it open.

**How it showed.** The sequencer's leader died, or took 100 ms to answer. A read then showed a change that another node lacked, and the next read there went back.

**Cause.** Only the root knew what had settled, so a timer stood in for its answer. A survivor could not tell a root that had acknowledged a write, and died, from one that had not.

**Fix** (`epoch/src/lease/ground.rs`). That doubt is removed at its source. The root puts what has settled on its roll, and tells nobody else until a majority of the voters have noted it.
A read that is held asks any majority, on the leases' lane, and takes the most that one knows. If they differ, it first tells them that, as a reader of a replicated register must.
A voter that has restarted says nothing until it knows as much as it can have forgotten. Without a majority the read gets `40001`, as all do once the lease has ended.

**Not chosen.** Waiting for the election would hold hits for half a second. Asking every node takes messages by the square of their number.

**Tests.** In the simulator's `forward.rs`, `reads_neither_go_back_nor_wait_while_the_root_is_silent`, which failed before. `a_read_does_not_go_back_past_a_write_that_only_the_root_knew_to_have_settled` guards the other side.
`no_read_waits_out_the_lease_of_a_node_that_has_failed` no longer excuses a failed root.

**Cost.** Each write's reply waits one more round trip, with no disk in it. Each epoch that settles costs the root a call to each voter. The peers' protocol changes. With links of 1 ms, a lone write takes 11 ms in the simulator, and took 9. Throughput was not measured.

**Tests that changed.** Two in `ticks.rs` count a write's hops, and now count two more. An `UPDATE` in `loads.rs`, over links of 120 ms, now needs more than the default timeout.
`an_extension_that_was_long_on_its_way_is_worth_nothing` stopped showing its planted bug, since the reader now waited. Its links now slow down before the first write.

**What it broke.** With that round trip, the `UPDATE` of `a_large_write_for_other_keys_is_not_even_pulled` passed its timeout. Twelve of its round trips looked up its new keys, 512 at a time. `query/src/exec/read.rs` now sends two such requests at once.
