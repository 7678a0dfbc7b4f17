# Small changes ride with their notices

A frame tells every node which keys changed. A node that wants the change itself can pull it from a replica, or find it in the frame.
The figures are single runs, under [these conditions](scale.md#how-these-were-measured).

| wall | how it showed | what changed |
| --- | --- | --- |
| **Every node pulled nearly every write.** A vote moves a row in the site-wide ranking, which every node holds, and only counts rode in notices. | 20 nodes: 4,900 pulls a second for 270 writes, and each acknowledgement waited for the slowest. | With more nodes than replicas, changes of up to 2 KiB ride along. Pulls fell to none. |
| **Every node decoded every change**, and kept it decoded. | Reasoned: about 1 KB of timeline for each write, so 16 MiB would not last from one ingestion of an index to the next at 60,000 writes a second. | A notice is 16 bytes. The changes are packed and compressed once, by the shard's leader, and opened by a node that wants one. |
| **A hot key was reported several times in an epoch.** | Reasoned. | A shard reports as seldom as epochs come. With the packing, on 40 local nodes: 293 bytes a write became 162. |

The packing has since been [redone](frames.md). The rows of a [bulk load](bulk-load.md#on-a-large-cluster) do not ride.

## Not built

**Filtering at relays.** Packing took its place: by the [model](first-large-runs.md#a-capacity-model-this-is-a-projection),
the bytes of frames no longer saturate first. A relay would have to know its subtree's keys, and a fill would have to
learn what had been dropped since its epoch.
