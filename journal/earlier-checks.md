# Earlier runs of the history check and the simulator

Every run before the ones on the [history check's](runs-to-2ae0099.md#what-has-run) and the
[simulator's](runs-to-2ae0099.md#long-runs) pages, with its failures.

## The history check

All with no slack.

**The three seeds that failed in the round below now keep every promise.** These are runs of debug builds, on 18 cores that other work kept at a load
of 80 to 150, with the same options as below.

| server | seed | nodes | seconds | fault | writes resumed, at worst | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `a9e10ac` | 60032 | 3 | 380 | `mixed` | 1.1 s | kept |
| | 60121 | 12 | 420 | `mixed` | 1.1 s | kept |
| just before `28cd631` | 60051 | 5 | 420 | `mixed` | 0.8 s | kept |
| | 60032 | 3 | 380 | `mixed` | 1.2 s | **Resident**, **Deadline** |
| just before `64feeb1` | 60032 | 3 | 150 | `stutter` | 1.2 s | kept |
| | 62005 | 5 | 150 | `stutter` | 1.3 s | kept |

The one that failed met damage 5 s after a restart, which [opening now finds](data-directory.md). It also had a node's connections stay open
for 1.6 s after `kill -9`. The likely cause is that a thread of the lowest priority was left to free the process's memory; no thread is that low any more.

**The round before found no wrong answer and no lost write, but it broke Resumes and Backup.** All of the causes have since been fixed.
It ran on one machine of 32 cores that other work kept at a load of 45 to 145, with release builds unless noted, and nearly
all disks in memory. The runs had `--migrations` unless marked *plain*. *Small* and *tiny* are a `TRIBUTARY_STORAGE_CACHE` of 2 MiB and
256 KiB, and the tiny runs had `--ballast 5000`. The fault is `mixed` unless it is named.

| server | seed | nodes | seconds | options | faults | acknowledged | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4998b38` | 63032 | 3 | 220 | | 24 | 146,909 | kept |
| | 63051 | 5 | 200 | small, `--secure --backups` | 13 | 144,807 | kept |
| | 63121 | 12 | 220 | tiny | 24 | 121,786 | kept |
| | 63005 | 5 | 25 | `lost-shard`, plain | 3 | 13,877 | kept |
| `4b0f97e` | 60032 | 3 | 380 | `--secure --backups` | 33 | 167,979 | **Resident** (e) |
| | 60051 | 5 | 420, stopped at 188 | small, `--secure --backups` | 15 | 72,748 | **Heals**, and so Enough (e) |
| | 62005 | 5 | 150 | `stutter`, plain | 16 | 60,501 | **Resumes**, 2.0 and 2.5 s (c) |
| the same, debug | 60121 | 12 | 420 | tiny | 35 | 126,123 | **Resumes**, 7.9 s (f) |
| | 60032 | 3 | 150 | `stutter` | 14 | 45,318 | **Resumes**, 4.4 s (c) |
| | 70004 | 12 | 100 | `none` | 0 | 97,988 | kept |
| `bbb7bde` | 60031 | 3 | 400 | small, `--ballast 2000` | 37 | 126,488 | **Deadline** (d) |
| | 60032 | 3 | 380 | `--secure --backups` | 33 | 139,295 | **Resumes**, 5.0 s (c) |
| | 60051 | 5 | 420 | small, `--secure --backups` | 32 | 137,971 | **Resumes**, 2.9 s (a); **Backup** (b) |
| | 60052 | 5 | 90 | `--rush` | 11 | 71,988 | kept |
| | 60062 | 6 | 380 | tiny | 24 | 155,738 | kept |
| | 60121 | 12 | 420 | tiny | 32 | 161,853 | **Resumes**, 2.5 and 3.2 s (a) |
| | 60122 | 12 | 300 | small, plain | 23 | 204,276 | kept |

- **(a) A deadlock** between writes across shards stalled a shard for up to 3.7 s, in good health too. `0c2d2dd` fixes it. It was caught in
  the act in another run, and these two fit it.
- **(b) A backup died with one node.** It could begin with a single frozen replica of a shard. `ee77750` has it try again. The cause is
  inferred from the code and the error.
- **(c)** A node that kept being paused, but never counted as down, held up a shard's writes for longer than 2 s: in 4 of 52
  such faults, three of them after the fix for (a). Such a node now [hands over what it leads](stalling-leaders.md).
- **(d)** A read took 7.25 s because the client sent it behind a `COPY` that it had given up on. `COPY` has no timeout, and ended once its
  shard had a majority again. The check counted that then. A looser rule was tried and withdrawn, and every verdict here is by the old one.
- **(e)** Damage from an earlier `corrupt` was found late. Once the node restarted itself in good health, and so dropped a watcher's
  connection. Once it came up blank while another node was missing, and `tributary resume` refused, as it should. See the [end](../crates/check/README.md#not-checked-here) of the check's page.
- **(f)** By the logs, a split had moved a counter to a shard that then lost its majority, and the check still expected writes to it. It
  now asks where the counters are; the runs at `4998b38` had that change.

At `4998b38` freshness was at most 17 ms at p99, and after 46 losses of nodes writes resumed in about 0.6 s, and at worst 1.8 s. In the run on
12 nodes, mirrors answered 601,000 lookups, pods were sent 2.4 MB of probes, and nodes' views were late for an epoch 288 times.

On [separate machines](second-large-runs.md#faults), every promise that can be judged from outside was kept. Seeds 61040 and 61005 had `--migrations`.

| server | seed | cluster | faults | acknowledged |
| --- | --- | --- | --- | --- |
| `10bd4fb` | 61040 | 40 servers in pods of three, beside Quillhouse at 428,000 reads a second | a server killed, then the sequencer's leader, then one server cut off | 109,797 |
| [close to](second-large-runs.md#the-machines) `f07ada3` | 71040 | 40 servers in three zones, beside Quillhouse at 528,000 reads a second | a server killed, then the sequencer's leader, then a zone of 13 cut off | 75,169 |
| `bbb7bde` | 61005 | 5 servers | real power loss: of one, of two in a row, of all, and of all during a partition | 124,689 |

Shorter runs came first, on builds from just before `bbb7bde`, while the new clients and faults were being written. Thirteen kept every promise
(seeds 50004 to 50006, 51002 to 51004, 52002 to 52004, 53001, 53002, 54001 and 54002). Seeds 51001 and 52001 broke Errors by
[a mistake of the check's](history-check.md#migrations-mirrors-and-restarts-beside-a-dead-node). At a load of up to 116, 50001 did too little, and
50002 and 50003 missed Deadline by up to 0.8 s; those were not looked into. Seeds 70002 and 70003, with no faults and extra logging, kept every promise and
showed the deadlock. Against `93c4bed`, which had no transactional DDL, `--migrations` breaks Migrations, Unique, Isolated and Errors (seed 55001).

**The round at `588707d` found no broken promise**, though [the simulator](#the-simulator) meanwhile found two bugs, which
`5e65044` and `588707d` fix. It used release builds, and each cluster had a virtual machine of 8 cores to itself. *Small* means
`TRIBUTARY_STORAGE_CACHE=2MiB`.

| server | fault | seed | nodes | seconds | options |
| --- | --- | --- | --- | --- | --- |
| `3a3e4d0` | each of the 25 | 41000 to 41024 | 3, or 5 if it needs more | 10 | small |
| | `mixed` | 43101 | 5 | 600 | small, `--secure --backups` |
| `588707d` | `mixed` | 44001 | 3 | 400 | small |
| | | 44002 | 3 | 480 | `--secure --backups` |
| | | 44004 | 3 | 90 | small, `--rush` |
| | | 44101 | 5 | 480 | small, `--secure --backups` |
| | | 44102 | 5 | 330 | small |
| | | 44103 | 5 | 300 | |
| | | 44104 | 5 | 120 | `--rush --secure` |
| | | 44200 | 12 | 420 | small |
| | | 44201 | 12 | 380 | |
| | `split` | 44022 | 3 | 40 | small |
| | `split-kill` | 44023 | 4 | 50 | small |

- The runs at `588707d` judged 2.2 million acknowledged writes. Freshness was at most 20 ms at p99. After 187 losses of
  nodes, writes resumed in about 0.6 s, and at worst 1.6 s.
- 33 of 47 backups succeeded, and all were right once restored. Six could not reach a node as they began, and eight lost
  every snapshot of a shard while several nodes were harmed.
- [Real power loss](first-large-runs.md#faults), at `5e65044`, broke no promise either.
- Seed 43102 was stopped after a few seconds, unjudged, to take in the last fix. The planted bugs were not run again.

The rounds below ran on one machine of 32 cores.

**An earlier round found no broken promise either.** It used release builds, with five to eight cores for each cluster, at a load
average of 24 to 42. All but two runs (33001 and 34002) had `TRIBUTARY_STORAGE_CACHE=2MiB`.

| server | fault | seed | nodes | seconds | options |
| --- | --- | --- | --- | --- | --- |
| `92ad259` | each of the 25 | 31000 to 31024 | 3, or 5 if it needs more | 10 | |
| | `mixed` | 33000 | 3 | 300 | `--backups` |
| | | 33001 | 3 | 300 | `--secure --backups` |
| | | 33101 | 5 | 270 | `--secure --backups` |
| | | 33002 | 3 | 80 | `--rush` |
| | | 33004 | 3 | 80 | `--rush --secure` |
| `00d6ceb` | `mixed` | 34001 | 3 | 300 | |
| | | 34101 | 5 | 330 | `--secure --backups` |
| | | 34002 | 3 | 90 | `--rush --secure` |
| | | 34102 | 5 | 90 | `--rush` |
| | | 34200 | 12 | 80 | |
| | `storm` | 34008 | 3 | 60 | `--rush` |
| | `split-kill` | 34006 | 4 | 90 | |

- They judged 1.9 million acknowledged writes and 37 million cached reads. Freshness was at most 18 ms at p99. After
  160 losses of nodes, writes resumed in about 0.6 s, and at worst 1.4 s.
- 54 of 63 backups succeeded, and all were right once restored. Five could not reach their node or the sequencer, and
  four lost every snapshot of a shard while several nodes were harmed.
- Seed 33101 first failed Backup, by [a mistake of the check's](history-check.md), as did a trial of the new
  options (seed 32000) on Heals. The record of 33101 passes the corrected rule.
- All ten planted bugs were caught (seed 39001, a debug build of `92ad259`).
- Four short runs that these figures leave out also kept every promise: `mixed --secure` on 3 nodes and `kill` on 12, at
  `00d6ceb` (seeds 35000 and 35200), and for 35 s at `4083611` (35002 and 35202). Nothing longer has run on that commit.

Earlier rounds used debug builds, at a load average between 35 and 190.

**The round at `73f1235` kept every promise:**

- `mixed` for eight minutes each on 3 nodes (seeds 7100 and 7101), 5 (7103) and 12 (7104). They judged 1.4 million
  acknowledged writes and 5 million cached reads. Freshness was 17 ms at p99. After 116 losses of nodes, writes
  resumed in a median of 0.6 s, and at worst 1.3 s.
- Each of the 25 faults by itself, for ten seconds (seeds 8100 to 8124).
- All ten planted bugs were caught (seed 9001).

Before it came 70 minutes of `mixed`, in runs of five, from `e56fac4` on. None had a wrong answer or a lost write.

| server | kept every promise | did not |
| --- | --- | --- |
| `006be26` | 1101 | 1000, 1001, 1200: a segmentation fault, fixed in `e56fac4`. 1200 also **missed** Resumes, with 3.3 s. |
| `e56fac4` | 1102, 1201 | 1002: Resumes, by a mistake of the check's. |
| `442d00a` | 1003, 1004, 1103, 1202 | 1203: **missed** Resumes twice, with 3.6 and 8.9 s. |
| `2503212` | 1005, 1006, 1104 | 1105: **missed** Resumes, with 3.4 s; a bug, fixed in `73f1235`. 1204: Deadline, by a mistake of the check's. |
| `2458dd2` | 1205 | |

Seeds from 1000 had 3 nodes, from 1100 five, and from 1200 twelve. In 1200 and 1203 many writes were timing out before
the fault too, so a starved machine is the likely cause, but that is not proved. The 25 faults also passed once on
`e56fac4` or `442d00a`. A round at `ada6f3a` was stopped, unjudged but for 17 single faults that passed, to take in the
last fix. The journal has [the bugs](bugs-found.md) and [the check's mistakes](history-check.md).

## The simulator

| commit | seeds | failures |
| --- | --- | --- |
| `f340b1a` | 0 to 99,999 | one, in the simulator's own operator |
| `2458dd2` | 1,000,000 to 1,099,999 | one, 1019719: a bulk load overran that run's 64 KiB of retained epochs, and epochs were dropped that were still in use; since fixed |
| `73f1235` | 2,000,000 to 2,099,999 | two: a wrong answer and a lost write, [both since fixed](bugs-found.md) |
| `7ff113d` | 14,500 new ones | none |
| `4adf92b` to `d913d2e` | 1,300 new ones, and 9,000 upheavals | one, 1000007113, in the simulator's own operator |
| `bb58f2a` | 3,002,300 to 3,008,299, and 8,000 upheavals | none |
| `3a3e4d0` | 55,000 from 6,000,000 on, and 20,000 upheavals; then stopped for the fixes | three, [all since fixed](bugs-found.md). 6000371: a write took 1.4 s to show, behind a lookup that raced a split. 6009892: one broken link stranded a node, and the shards that it led. 6033595: the simulator's own mistake |
| `588707d` | 68,000 from 6,100,000 on, and 38,000 upheavals from 1,100,100,000 | none |
| shortly after `bbb7bde` | 77,220 between 7,000,000 and 7,360,000 | two. 7201628: a session rose beyond its snapshot, [since fixed](bugs-found.md). 7356697: after all nodes lost power during a split, `tributary resume` left the new shard stopped, [since fixed](recovery.md#a-live-majority) |
| `4998b38` | 59,000 from 7,400,000 on | none |
| `9f1502b` | 3,000 from 8,100,000 on | none |
| just after `bff7d93` | 3,000 from 8,200,000 on | none |

Those up to `588707d` predate mirrors, transactional DDL and settling without late nodes. `3a3e4d0` and `588707d` ran on virtual machines of 8 cores. The range 6,111,000 to 6,138,999 ran out of time within its last thousand,
which are not counted.

New seeds were still finding real bugs at about one in 70,000, so more are likely to remain. Upheavals have not
been shown to find them sooner: the last two came from ordinary seeds.
