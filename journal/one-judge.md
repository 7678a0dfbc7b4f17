# One judge of slowness

**The problem.** Two busy loops on the core of one of three nodes took the *other* nodes' writes from 7 ms to 116 to 195, and their reads' p99 from about 1 ms to 45 to 75. That node was never called slow.
A cache node that lost a tenth of its time in stalls was not either, and gave others' writes a p99 of 59 ms. Yet five mechanisms judged slowness, each with its own strikes, threshold and probation:

| it looked at | what it missed |
| --- | --- |
| the lateness of Raft's ticks | It only moved leaders, so writes still waited. |
| the lateness of the punctual thread, in two naps of three | anything short of a quota that is used up |
| a node's timers and views, against the mean | clusters of under five; and it took 3 to 7 s |
| a child's round trip, against its siblings' | the same |
| the sequencer, which kept complaints, a cap and a probation | |

None saw a steady shortage. A thread that mostly sleeps gets a core as soon as it wakes, so its timers are on time.

## What was built

Each node keeps **one account** of the time that it has lost, which fades in about 3 s (`epoch/src/slowness/`). Its pleas carry that to the voters, and their answers bring back the peers' standard: the worst account but for a quarter of the nodes.
A node that is 40 ms over twice the standard is *late*. It hands over what it leads at once, and stands aside, so that it relays nothing, is sent no lookups and loses its lease. If it stays slow for 10 s, its seat among the sequencer's voters goes to another node, where there is one.
The sequencer only checks that a minority stands aside.

Three things are charged:

- **Stalls** of the punctual thread, each for at most 30 ms. Three short ones convict, or two long ones.
- **A shortage:** the workers' time on the kernel's run queue, less what this process's other threads ran (`host/src/shortage.rs`). Four tenths of a second convict.
- **Being behind** for any other reason, from five nodes up, by the node's own timing or its parent's. That takes 1.2 s.

Two probes of links remain, for [slow](bugs/ad24-one-slow-link-delayed-every-write.md) and for narrow ones, and so does the watch for a disk that hangs. They compare by experiment, and feed the same plea.

## What it gained

**Two busy loops on the core of one of three nodes,** at 24,000 requests a second. These are the other two nodes' clients, in three spells each, once the loops had run for 5 s.

| | quiet | `8c35c5ac` | now | now, on a machine that was also compiling |
| --- | --- | --- | --- | --- |
| reads' p99, ms | 0.4 to 1.4 | 75, 45, 45 | 0.5, 0.6, 0.6 | 5.6, 4.7, 4.7 |
| writes' p50, ms | 5 to 7 | 116, 150, 195 | 5, 5, 6 | 9, 12, 11 |
| the starved node's own reads a second, of 8,000 | | 3,450, 2,670, 2,200 | 2,150, 2,090, 2,010 | 1,530, 960, 810 |

**Its own clients are worse off.** It follows 140 epochs a second, where it used to slow them to 30.

**A cache node that stalls,** as in [the entry on held reads](held-reads.md). This is the p99 of others' writes in ms, over 12 s that include finding it out. The aim was 25, and 5 for changed keys, which had 3.7 to 4.9 in all runs.

| time lost | none | 10% | 33% | 66% |
| --- | --- | --- | --- | --- |
| `8c35c5ac` | 19 | 59 | 83 | 87 |
| now, three seeds | 12, 19, 24 | 16, **37**, **44** | 12, 23, **32** | 15, **27**, 21 |

The last two seeds ran at a load of 150 on 32 cores. But the misses at 10% are probably the judge's: it needs three stalls, and then about half a second for the verdict to spread and the lease to run out.

**On the rig for one of forty it gains nothing as that stands:** writes took 96 ms at p50 before and after. Six of its 17 nodes stall, which is over a quarter, so one of them is the standard and none is twice as bad.
With four of 15, in a flat tree and one run each, writes went from 49 ms at p50 and 230 at p99 to 41 and 119. Letting the worst quarter go, whenever they are far behind the *median*, should be tried next. So should giving up the lease at once.

## Not throwing everyone off

- **The standard remembers for 10 s.** Stalls come by chance, so on a machine that is busy for all, the peers' last second may be clean.
- **A shortage is compared for each unit of work.** On a shared machine the one node with clients loses the most time, but its idle peers wait even longer for each microsecond that they run.
- **A node that is merely busy is not late among three or four.** It may be the only one with clients, and they would pay a round trip for each read.
- *A wrong guess:* the probation began only once the debt had faded, which kept a throttled node out for 15 s. It now counts from the last charge.
- A late node is acquitted at once when its peers are no better off. Otherwise its probation is 5 s, and 30 s if it relapses within a minute.

**What it leaves.** A node on probation keeps its place although its record has faded. If a second of three is late meanwhile, that hands over what it leads, but writes wait for it until the probation ends.

## Options that were not taken (reasoned)

- *The root strikes off whoever is often the last to be done.* It needs no witness at all. But a node that cannot keep up with the writes has to be waited for, or it falls behind for ever (`sim/tests/sim/paces.rs`), and the root cannot see that it is itself the slow one.
- *Judging at the sequencer, from everyone's figures.* A root that stutters would have to commit its own verdict before it handed over.
- *The share of a node's cores that other processes use.* It counts work at idle priority, which delays nobody.
- *Time stolen from a virtual machine* is not read. It shows only as stalls, or as being behind.

## Later: the median, and the root

- **The standard is now the median record.** With [words](schedule.md), a node without a lease costs its clients little, so up to half may stand aside. On the rig all six stalling nodes of 17 are now found. Showing an epoch took 10 ms beside them, where it took 26, and 9 to 10 without them.
  A second, milder verdict for leaving the roll alone was reasoned away: such a node would still lead and relay, and those delay writes as much.
- **The root gets four times the standard, where others get twice.** On three crowded cores each root in turn was found late for its extra work, five times in 20 s.
- **Giving up the lease at once was not built.** A write's validity rests on the time that the lease had left.
- **The stalling cache node still misses on one seed of three.** Others' writes had a p99 of 15, **48** and 21 ms at a loss of 10%, and at most 16 at 33 and 66%. Changed keys had 3.2 to 4.2.
  That seed stalls for 79, 30 and 16 ms, which the judge lets pass, and then for 98. Convicting on less would also convict a healthy node for one hiccup, so it was left.

## Later: convicting on two stalls

A model of that check, with 2,000 seeds at a loss of 10%, says how often others' writes would miss 25 ms at p99. The same judge on three nodes that all stall by chance says how often a healthy one would be found late.

| | seeds that miss | false verdicts an hour |
| --- | --- | --- |
| as built | 39% | 0.1 to 1.2 |
| the verdict reaches the root at once | 36% | the same |
| and the lease is given up at once | 29% | the same |
| a stall counts for half its length, up to 36 ms, so that any second one convicts | 21% | 3 to 19 |
| one stall convicts, and the lease is given up at once | 3% | at every stall of 50 ms |

**Nothing was changed.** The check allows twelve slow writes, and one stall of 100 ms makes eight. So only a judge that acts on the first stall passes reliably, and each false verdict moves leaders and sends a node's reads to the voters for 5 s.
Once the node is found, which takes a second or two, it costs the others nothing. What would close the gap is a small cluster that has words, so that doing without a lease is cheap.

The check itself, at `b11627b0` on a machine with a load of about 70, gave writes a p99 of **73**, 19 and 18 ms at a loss of 10%. With no loss it gave 38, 65 and 16, so the machine was too busy to judge by. Changed keys had 3.3 to 6.0.
Beside two busy loops, the other nodes' reads had a p99 of 0.6 to 0.8 ms, and their writes a p50 of 5 to 6, as without them.
