# What a tick waited for: the roll call and the closing

**The problem.** On three one-core nodes at 50,000 requests a second, a write took 11.2 ms. Of that, 2.7 ms lay between its report and the root's closing, and 0.4 ms in the call of the roll.
Each tick cost 35 messages and 60 thread switches, for six writes. The roll's messages travel on the leases' lane, so each also woke a second thread at both ends.

## A motion in place of the roll call

A majority of the voters must know of an epoch before anyone takes it to have settled, [or a read can go back](bugs/a-read-went-ahead-of-a-silent-root.md). Among three, the root and any other are a majority.
So the root notes the epoch in its own register and *moves* it, in the message that used to say that it had settled. A voter notes it, and goes on at once. Its answer tells the root (`epoch/src/lease/motion.rs`).

| for each epoch, on three nodes | before | after |
| --- | --- | --- |
| messages of epochs and rolls | 10 | 8 |
| of those, on the leases' lane | 4 | 0 |
| hops from the last *done* to a reply: on the root, on another node | 2, 3 | 2, 1 |

A lone voter now sends itself nothing. Five voters, and any deep tree, keep the call. So does every change of the roll, and the heartbeat, which also makes up for a motion that was lost.

Reasoned away:

- *Only one voter answers.* It saves a message, and the root's writes would wait for a heartbeat whenever that voter stalls.
- *Nobody answers, and the root hears with the next done.* Its own changed keys would be held for a whole tick.
- *No agreement at all: a read takes the least that two voters are done with.* The root may be cut off with a lease, and show less.
- *Leaving the sequencer's entries unsynced* gave 3 to 7% in a spike, and loses epochs at every power cut.

## Closing when the reports are in

The root [learnt](tick.md) when a tick's reports usually end, so that it was late only once in sixteen ticks. That makes every tick wait for a bad one.
In a flat tree, each node that leads a shard now says when it is *through* (`epoch/src/relay/muster.rs`): when none of its shards has a proposal in flight, or at the tick if it has none at all. The root closes at the last of those words.
The learnt closing stays, as the deadline for a word that does not come, and under relays.

- *A word at the tick from each node that has proposed* (reasoned) would spare idle nodes a message. But nearly every node of a small busy cluster proposes, and the root would have to wait a round trip for words that might come.
- *The root could see what is in flight,* since on three nodes it follows every shard (reasoned). That fails with a fourth node, and for entries that need no report.
- A leader cannot tell from its own proposals which are in this tick and which wait for the next. It asks the replica how many are still queued.

## What both gained

They were timed together with [the judge](one-judge.md), which found nobody late, and not apart. Three one-core nodes had twelve shards and scale 0.001. Two clusters took turns, on a busy machine, and the generator checked no answers.

| three turns each | before | after |
| --- | --- | --- |
| at 50,000 requests a second: a write's p50, ms | 10.2, 11.2, 11.2 | 7.9, 8.6, 7.2 |
| its p99, ms | 20, 38, 20 | 24, 29, 13 |
| cores at work | 1.70, 1.75, 1.71 | 1.62, 1.66, 1.60 |
| epochs a second | 131, 125, 131 | 144, 136, 145 |
| messages a second | 4,680, 4,250, 4,350 | 5,270, 4,750, 4,930 |
| saturated, thousands of reads a second | 82, 80, 81 | 97, 93, 102 |
| a lone insert on three shards, the mean of the three nodes, ms | 2.2, 3.3, 2.7 | 2.3, 2.1, 2.3 |

The gain at saturation is three times what a spike without any roll call gave, so part of it may lie in the two clusters. The search for the main number was not run.
There are no fewer messages for each epoch: the two that the motion saves go to say that nodes are through. Those could ride on the last report.

## What went wrong

- Where reports come at all times, a tick closed twice: when all were through, and at the learnt time. Reports that come after an early closing have now missed that tick's.
- A voter can now answer a write before the root knows that it has settled. A watch that began on the root just then was told of that write. It now starts at the ground.
