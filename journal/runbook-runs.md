# Running the runbook, and the history check's recoveries

## Lost nodes, majorities and histories

A script made each failure on real processes, with a table of 40 rows, and then took the steps as written. Each case ran once, on a debug build. No step had to change.

| procedure | failure | outcome |
| --- | --- | --- |
| A lost node | It came back with its disk, an old one and none. Then it was replaced and drained. | Every row, and three replicas |
| A node is missing | Two of three restarted. | `resume` went on, with every row |
| Two disks are gone | They alone had 20 more rows. | It waited for the flag, and had the first 40. `COPY` took them to a new cluster |
| Most voters are gone | Three of five, among eight nodes. | Started empty, they joined. Every row |
| The sequencer's disks are old | The same three, from before a `CREATE TABLE`. | Both tables, whole |
| `has put them in raft/set-aside` | A leader had writes that it could not commit. | The file named them, and the metric fell when it was removed |
| `went on without this node` | A false `resume`. | The node stopped, and rejoined empty. A copy of its directory showed the 20 lost rows |
| `epochs that the sequencer has gone on without` | The same, past a `CREATE VIEW`. | The node was kept out, and rejoined empty |
| A second history | The first node was put back, and took a row. | It stopped. The cluster had all its rows, and the old directory that one |

These were not reached on processes: a sequencer that is rebuilt, since a voter with a current log was always left; `is of another history than`; a cluster that has to choose between two catalogs, or has none;
and `--skip-entry`, since we know of no entry that kills a node.

## A full disk

Each node had a `tmpfs` of 100 MB, and rows of 200 kB were written until one stopped. We started it twice while it was still full, as a supervisor would, and then followed the steps. Each case ran once, on a debug build.

| full | it stopped with `disk error` | after growing and starting | store, 4 s after `DROP` or `TRUNCATE` |
| --- | --- | --- | --- |
| one of three | yes | up in 0.6 s, with all 319 rows | 65 MB to 5 |
| all three | yes | up in 1.0 s, with all 318 rows | 65 MB to 5 |
| a lone node | yes | it had all 318 rows | see below |

- The restarts [blamed an entry](bugs/a-full-disk-was-blamed-on-an-entry.md), which is fixed.
- The lone node was running again before its disk grew. It had failed to save its buffer meanwhile, and stopped at its next write. So step 2 now says to restart it.
- The log kept its 63 MB, since it gives nothing back below 256 MB.

## A slow machine

One client updated rows through a sound node. A write took 3 to 7 ms at the median before each fault, and 3 to 7 ms after the last step. Each case ran once, on a debug build and three cores.

| nodes | fault | marked after | median write then | last step |
| --- | --- | --- | --- | --- |
| 5 | stopped for 75 ms in each 100 | 1.2 s | 4 ms | drained in 2.3 s |
| 5 | 50 ms each way | 4.6 s | 6 ms | drained in 4.2 s |
| 5 | the same at the sequencer's leader | **never** | 309 ms | drained in 2.8 s |
| 3 | stopped for 75 ms in each 100 | 1.2 s | 4 ms | stopped |
| 3 | 50 ms each way | 3.2 s | 4 ms | stopped |
| 3 | the same at the sequencer's leader | 3.5 s | 4 ms | stopped |
| 3 | syncs of 100 ms | never, as the runbook allows | 9 ms, and a p90 of 182 | stopped |

In the last, `tributary_raft_sync_seconds` named the node: a mean of 41 ms against 0.6. In the third, neither metric did. The fix for [ad24](bugs/ad24-one-slow-link-delayed-every-write.md), which the
runs of three nodes already had, was then widened to that leader.

## The history check finds ad1, di2 and di11

Its three stories had waited for times, and had never been seen to catch their planted bugs. Each step now waits for what it needs (`check/src/fault/recoveries.rs`).

- **`late-witnesses`** asks for the view until the voters deny it, or log whom they wait for.
- **`false-resume`** missed its bug among three nodes: the returning voter saw from the sequencer's log that it had to stop, before it had testified. The missing node is now no voter. The story also waits for caches to be built,
  since that would change the catalog of both histories.
- **`dying-successor`** slowed the two replicas that stay. The successor would then have acknowledged the next step before it was killed, so its death changed nothing. One of the two now holds the repair up until the successor is known,
  and it is the successor whose syncs are slowed. This one still has a window, of 3 s, in which to see the vote and kill.

`check/tests/recoveries` runs each with and without its bug, and requires the very complaint. They run only when asked for. With twelve runnable threads for each core, three of the four that we tried failed:
two did too little and answered late, and `false-resume` missed its planted bug. The simulator catches the same three bugs in every run.
