# One counter's writes resumed 2.09 s after a kill

`kill_among_large_writes` allows 2 s. It failed once, on an overloaded machine. Five shards' counters were written again within 0.6 s, and the sixth only after 2.09 s. Its files were not kept, so
what follows was found by reading, and then shown in the simulator. That these two causes made that one failure is inferred.

## The causes

1. **A round locked all of its keys in all of its tables.** The test's large write adds to one row of `counters`, and rewrites `bulk`, whose ids are 0 to 4,499. So the round that had that counter also locked
   `counters` at every id that it had of `bulk`. One of those was a probed counter, on just one shard. That fits the probes that had timed out before the kill, too.
2. **A dead node's prepares stayed until the sequencer called it down.** That takes 0.8 s and more on a late machine, and begins only after the sequencer's own election if that is needed. Meanwhile they keep
   their keys. On a shard that has dropped the dead node's tenancy they also hold up *every* grant, since any of them may be a lost holder's write. And a plain write asks for a grant once it has met an awaited tenancy.

The client of a large write whose node is killed hears of that at once, and rests for about a second. So "no large write was running" was true only of the history. The next one then took the counter again.

## The fixes

- A prepare locks each key only in the tables that it has it in, and those that a source joins to them (`Command::PrepareByTable`). Ordinary prepares used to lock their keys in every table.
- A leader calls the gateway of a prepare that has lingered for 100 ms. If that is refused, it asks for the abort (`shard/src/service/orphans.rs`).

Rejected: a shorter wait before a node is called down, which has many other effects. And narrowing the doubt to tables, since a new leader cannot know whether a lost holder had one whole.

`sim/tests/sim/lines.rs` has both stories. A node that is cut off, or whose machine has vanished, refuses nothing, and its prepares still wait for the sequencer.
