# Walls on the way to a large cluster

This is a map of what stopped clusters of 20 to 1,000 nodes, and of the decisions that followed. The results, and what still fails, are in
[docs/scale.md](../docs/scale.md).

| the wall | the decision |
| --- | --- |
| Every node pulled, and decoded, nearly every write | [Small changes ride with their notices](riders.md), in [fewer bytes](frames.md) |
| An idle node's work grew with the cluster | [A slower pace](idle-cost.md) |
| Every node asked every shard for one ranking | [One node gathers it](gatherer.md) |
| A load sent every row to every node | [Its keys are only named](bulk-load.md#on-a-large-cluster) |
| The sequencer's leader did too much | [Others relay and serve old frames](relay-tree.md#sparing-the-sequencers-leader) |
| A cold cluster collapsed | [A fill is refused at its own node, or not at all](wide-fills.md) |
| A miss called more nodes in a larger cluster | [Mirrors and pods](mirrors.md) |
| Every pair of nodes connected, and replicas kept moving | [A grid, and a balancer that ignores reads](connections.md) |
| Every write waited for the slowest machine | [It slows only itself](slow-machines.md) |
| Every node pulled a hot key from its one shard | [It rides, and its window is rolled](hearing.md) |
| A thousand cold nodes collapsed | [Mirrors come first, and overload lengthens every wait](cold-start.md) |

## How these were measured

The machines of the first runs lost up to 45% of their time to neighbours, and that changed by the minute. So changes were judged by
counts of messages, bytes and lookups, and seldom by latency.

"40 local nodes" are processes on six cores, with scale 0.002 and the same load before and after. Each figure is
from one run, and the two builds also differ by unrelated work on fills and threads.

The first runs had ten times the view memory that they should, through a slip in a script. They were run again, and only the
[table of pauses](wide-fills.md#tried-and-dropped) and the figures on loading come from them.

Three failures were left open then: the mix on 1,000 cold nodes, the herd's upqueries on 40, and
[the memory of the node that runs `init`](connections.md#the-first-nodes-memory).
