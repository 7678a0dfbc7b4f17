# Failing over in a third of a second

**Problem.** Any one fault stalled the writes that it touched for 0.55 to 0.8 s, since followers waited 600 ms or more before they stood. A clean stop cost a lease, 250 ms. One node of three that was
stopped for 80 ms in 100 took the median write from 2.8 to 80 ms. `249d4acf` is the last commit like that.

## Finding that a leader has stopped

| option | verdict |
| --- | --- |
| A timeout of 300 ms | Not tried. Heartbeats come from a worker, and a saturated one is silent for that long. |
| A closed connection starts the election | Not by itself: connections also break between nodes that run. |
| Go by who renews a lease | A slow node has none, a node far from the voters may lead its shard well, and `replica` knows nothing of leases. |
| **Ask the leader's punctual thread** | Chosen (`replica/src/lookout.rs`). A closed connection, or two missing heartbeats, is only the reason to ask. A busy leader answers, and keeps the old timeout. |

Followers then learn of a kill in the same millisecond, and would split the vote. So they stand 15 ms apart, in the order that they had before, and one that grants a rival's pre-vote withdraws its own.

**The election was not the only wait.** With it done at 450 ms, the simulator still showed 700 after a pause:

- A scan went to the paused replica, which was not yet called down. Reads now prefer nodes that have just renewed their leases.
- A shard's new leader had told the old root so, and said it again only 200 ms later. Our first fix waited for the membership to name the new root, but that news is lost in the same way. It now goes by the pulse.
- By reading: a question to the sequencer would have waited 1.5 s for a paused root. It is now asked again once another makes an epoch.

## Standing aside

A node that stops, is throttled or has a narrow link says so in its pleas, and the sequencer calls it slow (`epoch/src/lease/aside.rs`). It keeps reporting epochs done while its lease runs out, so nobody waits for that.
Having the voters end the lease at once would let it exit some 250 ms sooner, but is a new rule for freshness to rest on. A stop now takes most of a second.

The old detector of stalls cannot see a pause of 80 ms in 100, since its tick has the same period, and a saturated worker trips it. The new one uses the punctual thread's lateness (`replica/src/throttle.rs`).

- **A root's hand-over took 240 to 350 ms** in the simulator. We suspected the lease. In fact the old root and a sibling were each other's parents for a moment, a goodbye overtook a report, and each relay then waited for a child that had left.
  A node now says goodbye again to anyone else than its parent who sends it frames.
- **Placement gave a slow node's leaderships away for good**, and added an election. The node now stays the wanted leader, and its groups pick a stand-in.

## Two narrow links

A sounding now compares with up to four peers, so a second narrow node does not hide the first. That was not enough: clients that wait for their writes never fill a link for the 400 ms that started a sounding, and a narrow root
even had a *wide* node called slow. Now every node of a cluster of up to 16 takes one while epochs keep taking over 30 ms to settle. Sounding all the time would also strip a node of its lease whose narrow link harms nobody.

Later the same test found a wide node called slow, with no lease, while a narrow one was not. Only a minority may be slow, so the wide one had the narrow one's place for its 30 s.
Nodes that were only complained of now make room for one that stands aside.

**Still missed:** a shard with replicas on both nodes commits at their pace, and its writes time out. A replica would have to move, through that very log. And the second node can take over 10 s to be found.

## Figures

The longest write of the other nodes' clients. The simulator has 2 ms for a hop and 1 ms for a sync, with 15 trials of each fault on 3, 5 and 12 nodes. The processes are three, of one core each, at 10,000 requests a second,
and the victim led the sequencer. Those are single runs of a debug build on a busy machine. Both columns are from before writes went by one tick, and the simulator's tests hold the aims since.

| | aim | simulator | processes |
| --- | --- | --- | --- |
| kill | 400 ms | 221 to 300 ms | 243 ms |
| pause or cut | 600 ms | 532 to 556 ms | 433 ms, for a pause |
| clean stop | 50 ms | 42 to 81 ms, where 57 is usual on 12 nodes | 12 ms |
| throttled: the median, against the usual | twice | 0.9 to 1.2 times | 1.7 times |

The simulator's pause is that of a sequence's holder, which is given up after 500 ms. No hit waited in any trial.

**Not measured, and by their timeouts over the aim after a pause:** writes to tables in which the lost node held row locks, or had a write across shards under way.
A process with many gigabytes may also close its sockets only once its memory is freed, and its death is then a pause.

## Reads that were retried at saturation

[Two runs](costs-of-the-fixes.md) retried 3 to 4% of their reads, and the lease was suspected. **All the evidence says that they were misses, refused for overload**, which is as designed and older than the lease.

On three nodes of one core at scale 0.002, with 384 or 1,500 connections, `249d4acf` retried none. With more misses (`--zipf 0.7 --storage-cache 16MiB --connections 768`) it made 33,000 retries in 10 s, each after "a node is overloaded",
and no node was ever without its lease. `bbb366f` made 80,000 there. Those are single runs on a busy machine, and not of the first runs' size.

The first runs fit that. A read without a lease waits, and is refused only after 1.75 s, but their writes were visible in 60 ms at p99. And their hits fell by the same share, as they do when misses are refused.
Nothing was changed, but that `tributary bench` now prints the reason for its retries.
