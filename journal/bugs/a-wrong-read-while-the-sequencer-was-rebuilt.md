# A read was wrong while the sequencer was rebuilt

**How it showed.** `old_disks_under_the_sequencer_among_relays` failed once in four runs on a loaded machine, with the server of `28be3ace`:
`tributary-check --seconds 20 --fault old-disks --seed 1 --nodes 12 --shards 4`. Four of the five voters came back on old disks.
A read of every balance, on a node that had stayed up, gave 64 accounts that held 63,055 in place of 64,000. That breaks promise 2. No write was lost.

**Wrong guesses.** The logs showed a write across shards being decided just afterwards, so we first took it for half of that write.
But no transfer moves 945. Held against the read before it, seven accounts were as they had been when the disks were copied, and the others were current.
We then suspected a replica that answered before it had caught up. Seven accounts are too few for a shard, though.

**The cause.** A rebuild starts from the latest state that any node has, its *basis*. So that no decision is lost, it added to that state the
outcomes which the old ledger still listed as unresolved. It then handed the altered state to nodes that were waiting to start their shards, and nodes
that had missed an epoch fetched it from those. They took it for the true state of its epoch. A read there lays the rows of committed, unresolved
writes over the store, so it laid writes that were seconds old over newer rows. A count would have taken such a write twice.

**The fix.** Nodes get the basis exactly as it was. What the other history decided, and the numbers that it drew, go only into the rebuilt state.

**The test** is `a_read_during_a_rebuild_does_not_repeat_a_write_that_the_old_disks_end_on`, in the simulator. Before the fix it read a sum of 40 for 200.
Its first version passed either way, because the rebuild was over before the read. It now slows the shards' disks, and asserts that it read at the basis.
