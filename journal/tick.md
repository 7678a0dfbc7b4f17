# One tick

While writes overlap, the root of the relay tree announces one period, and all nodes propose, report and cut by it. It replaced [the beat](write-beat.md) and
three spacings: of reports, of a relay's parcels and of epochs. `4368e302` is the last commit that had those. They added up, so that on 400 simulated nodes with no delay at all the median write took 37 ms.

## What it gained

`simulated-quillhouse`, one seed. The 400 nodes have 400 shards and 2,000 writes a second
(`--seconds 8 --rate-each 10 --client-rate 5 --scale-each 0.000001 --write-share 0.5`). The twelve have 48 shards and 2,700. Messages include heartbeats and leases.
They were counted before followers went back to repeating acknowledgements (see the wrong guesses), which left the twelve nodes' unchanged. The 400 were not run again.

| before, after | a write's p50, ms | p99, ms | messages for a write | syncs for a write |
| --- | --- | --- | --- | --- |
| 400 nodes, no delay | 37, **16** | 80, **27** | 39.5, 43.9 | 3.2, 2.4 |
| 400 nodes, links of 1 ms | 54, **30** | 100, **41** | 39.4, 43.4 | 3.1, 2.4 |
| 12 nodes, links of 1 ms | 19, 16 | 25, 20 | 8.9, **6.4** | 1.40, **0.81** |

We had aimed at 15 ms with no more messages on 400 nodes, and missed both: there are twice as many epochs, and each costs every node a frame and a *done*.
Two seconds after a bulk load the median with no delay was still 21 ms, probably because the closings come forward slowly.
In the later build mirrors were also still being seeded after 8 s on 400 nodes, which had [another cause](bugs/a-new-index-waited-for-its-mirror.md).

Three real one-core nodes, at 40,000 requests and 600 writes a second. This is one run each on a busy machine, before the closing had its last rules, so trust the counts most.

| | before | after |
| --- | --- | --- |
| syncs a second | 850 | 781 |
| thread switches a second, without compaction's | 12,500 | 9,600 |
| a write's acknowledgement at p99, ms | 29.5 | 21.5 |
| until it is visible at p99, ms | 24.7 | 15.9 |

With 384 connections that only write, the rates moved by -6% to +19%, and `COPY` by -20%, in single runs at a load where that is noise. A lone insert took 2.6 ms against 2.8.
**Three nodes gain little**, since the beat already kept them in step: a tick still takes two syncs on each. A longer period is the lever that is left.

## Choices

- **The period is 8 ms.** The beat was nominally 7, but each began when the last one's timer had fired, and under load we counted as few as 115 a second.
- **A parent tells its children the phase**, allowing for half the round trip, and each message moves a child's tick only a little. Multiples of the period on the sequencer's clock would
  have needed no new field, but that clock has whole milliseconds, and a node's reading of it may drift for a minute.
- **A relay learns when its reports usually end, and closes then.** Having every node say that it is through with a tick would be exact, but costs a message from each node that has no write.
  In a flat tree a late report gets a second epoch. Under relays it waits for the next tick.
- **A node holds writes only behind an unanswered request.** Holding them all would add a quarter of a period to each, and most pairs of a node and a shard have under one write in a tick.
- **Workers fire the tick's timers.** Tokio's need another thread, and are up to 2 ms late.
- **Under relays, only nodes that wait for an epoch are told at once that it has settled**, and a heartbeat rides on the last *done* before it. In a shorter run that took 58 messages for a write to 47, against 45 before the tick.
- **Shards are founded in cliques whenever each node leads as many.** Twelve nodes have 48 shards by default, and so had none. Later moves do not keep to cliques.

## Reasoned away

- *A follower that commits by itself*, once it knows that both it and the leader have synced. It would save six packets in a tick. But the leader may have restarted on an old disk, and been told that the follower lacks
  the entry, before that entry arrives. The follower would then apply what the group replaces.
- *One leader for all of a clique's shards.* It halves the packets, but one failure then stops all those shards, and one node does all the leaders' work.
- *A spare voter of the sequencer that puts off its sync until the next tick.* It saves one sync in six, about 0.5% of the CPU, and gives up the quicker of two disks.

## Wrong guesses

- A closing that was missed at first moved back only as far as the late report. Small misses then made small steps, and one tick in seven had a second epoch. It now moves by at least an eighth of the period.
- Without the allowance for the link, the root's tick came a hop before the others', and held writes reached it just too late.
- With cliques, two heavy shards on the same three nodes did not part: light shards filled the other nodes first. The heaviest now moves first, and the others wait for it.
- Followers already repeated an acknowledgement only once in 100 ms. We made that never, once a heartbeat had shown that the leader had it, and took it back.
  A late rejection can send a leader back to entries that the follower has committed, and only a repeat then moves it on. Worse, a follower in a higher term answers every heartbeat alike.
  If its one answer was lost, the leader never stepped down, and the follower recovered for ever. The simulator found that, on seed 1000000143.
- A flat tree of up to 16 nodes silently took the relays out of every test of twelve. Simulations now lower that limit, and two runs of real processes have 17 nodes.
