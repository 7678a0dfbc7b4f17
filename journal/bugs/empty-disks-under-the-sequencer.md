# Empty disks under most of the sequencer's voters stopped the cluster

**How it showed.** On twelve nodes, three voters that were a minority of every shard lost their disks. The cluster stayed stopped until `--accept-data-loss`,
after which the runbook says to throw it away.

**Cause.** Blank voters prove that the sequencer's log may be short, and there was nothing to make it up from.

**Fix.** The voters elect a leader once a majority of every shard's replicas have answered from disks that are not new. If all of them are blank, they found
the group again. The leader rebuilds what its log lacks from the nodes and the shards, as [for old disks](p2-old-disks-under-the-sequencer.md). No operator is needed. If most of some shard's disks are
empty too, the sequencer stays stopped as before.

**Test.** `crates/sim/tests/sim/histories.rs`: `nodes_that_stayed_up_make_up_for_empty_disks` and `nodes_that_lost_power_too_make_up_for_empty_disks`, each
on 5, 8 and 12 nodes, and `a_sequencer_that_has_lost_every_disk_is_founded_again`.
