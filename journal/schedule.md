# Towards releasing epochs on a schedule

[Asking the voters sooner](held-reads.md) leaves a changed answer waiting for a round trip or two, and on a large cluster that is two reads in three. The plan is that the root announces each epoch a few milliseconds before it is *released*,
and promises that nothing else comes sooner. A node that knows the root's clock can then read at the last released epoch, and ask nobody. Two parts of that are built, and nothing rests on a clock's offset yet.

## A bound for each request

A read needs only a *bound*: an epoch after which none had settled when the request came. `Cluster::bound()` gives one from the lease, and `find_bound()` from the voters. A promise will be the third source.
Sessions keep the bound of their message, and hits, snapshots and uncached reads start there. Logins, sequences, watches and following ask only whether there is one. What writes or locks still starts at what the node shows, which is never earlier.

- An uncached read on a node without a lease used to start at what the node showed, and so asked the voters twice.
- *A wrong guess:* each look at the lease replaced the session's bound. A statement looks several times, so the voters' answer was thrown away before it was used.
- A hit that takes a snapshot tested the newest epoch. With only the bound, it would have shown a session's own unsettled epoch, so it tests the later of the two.

## Bounds on the root's clock

Each node of a busy, deep tree reads the root's clock twice a second, and keeps the earliest and the latest that it can be (`epoch/src/schedule/clock.rs`). Readings last 2 s, and allow for rates that differ by 0.02%.
A node has no bounds while its readings disagree, or while a time daemon slews its clock, or the root's, by over 0.005%. Every simulated machine now has a clock with its own offset, and a rate within 0.005%.

- We first read the clock in any deep tree. That added two messages a second to every idle node, which a test of idle cost caught.
- **Not measured on real machines.** `tributary_clock_doubt_seconds` should be about a round trip there, and `tributary_clock_disagreements_total` zero. If `tributary_clock_slew_ratio` is often over 0.00005, the allowance is too tight.

## What comes next

1. Read those three metrics on 40 servers, and count the questions that each voter gets.
2. **Make reads at an earlier epoch cheap.** A miss is filled at the newest epoch, held, and then filled again at the ground. It should be filled once, at the bound, or know when its inputs last changed. On the rig, stalls take fills from 42 to 86 for each 100 reads.
3. The promises themselves: sent only once a majority of the voters has noted them, on the leases' lane, and never merged by a relay.
4. **Hits on late views.** A node that stands aside refuses every key while its views are behind, and that is when it can least afford to fill them. It also still follows every epoch, where the writes used to slow down for it.
5. A node without a lease drops its sessions' cached sequence numbers at each statement, and relays the results that it had kept. Both could use the statement's bound.
6. With the time that [closing sooner](closing.md) has saved, try a tick of 10 or 12 ms while nodes are full. A tick of 16 ms gave 15% more reads in a spike.
