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

## Not throwing everyone off

- **The standard remembers for 10 s.** Stalls come by chance, so on a machine that is busy for all, the peers' last second may be clean.
- **A shortage is compared for each unit of work.** On a shared machine the one node with clients loses the most time, but its idle peers wait even longer for each microsecond that they run.
- **A node that is merely busy is not late among three or four.** It may be the only one with clients, and they would pay a round trip for each read.
- A late node is acquitted at once when its peers are no better off. Otherwise its probation is 5 s, and 30 s if it relapses within a minute.

## Options that were not taken (reasoned)

- *The root strikes off whoever is often the last to be done.* It needs no witness at all. But a node that cannot keep up with the writes has to be waited for, or it falls behind for ever (`sim/tests/sim/paces.rs`), and the root cannot see that it is itself the slow one.
- *Judging at the sequencer, from everyone's figures.* A root that stutters would have to commit its own verdict before it handed over.
- *The share of a node's cores that other processes use.* It counts work at idle priority, which delays nobody.
- *Time stolen from a virtual machine* is not read. It shows only as stalls, or as being behind.
