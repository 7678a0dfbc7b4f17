# A held read waits a round trip

**The problem.** An answer that has just changed is held until every node shows that change, [so that a pool never goes back](bugs/de1-a-pool-went-back-between-nodes.md). It asked the voters, and went back to what had settled, only after 40 ms.
So one stalling node gave every other node's changed keys a p99 of 24 to 40 ms, and on 40 servers the median count took 10 ms. Nodes without a lease had a second way to ask, through the root, which there got 60,000 questions a second.

## What was built

- **A held read asks after 5 ms, and in a deep tree at once** (`epoch/src/lease/ground.rs`). An answer that cannot go back still waits 40 ms before it asks, since only lost news can help it.
- **Nodes without a lease ask the same question** (`canvass.rs`). `floor.rs`, its message and the root's askers are gone, and such a node now reads through an election.
- **Only a majority is asked:** this node if it votes, and then those that answered first last time. The rest are asked once an answer is 2 ms later than twice the usual. That is three calls in place of five, or one in place of two.
- **Beyond 64 nodes a deputy asks.** It costs a second round trip. With round trips of 2 ms, 64 nodes ask each voter up to 19,000 times a second (calculated), which is still too many.
- **A node asks at most once a millisecond on average,** or over loopback one slow node would keep the voters' punctual threads busy.
- Questions run on the punctual thread, so they wait for no worker on either side.

## What it gained

Three stores and two cache nodes share four cores of a busy machine. One cache node is stopped for a share of its time, in stalls of 1 to 100 ms. The figures are the p99 of the *other* one's reads of a count that changes 100 times a second, from one run each.
Reads of a count that never changes had a p99 of 3 to 5.5 ms throughout, which was the machine's.

| time lost | none | 10% | 33% | 66% |
| --- | --- | --- | --- | --- |
| `8c35c5ac`, ms | 4.2 | 23.9 | 37.8 | 40.1 |
| with this, ms | 4.9 | 5.2 | 5.7 | 5.7 |

On [the rig for one of forty](../crates/bench/FORTY.md), with round trips of 2.2 ms and six stalling neighbours, in one run each. The second build also keeps more results, by another change.

| | a count's p50, p99, ms | the slowest query's p99 | a write's p50, p99 | µs for a read, saturated |
| --- | --- | --- | --- | --- |
| `8c35c5ac` | 7.0, 39.9 | 42.4 | 98, 169 | 52.8 |
| with this | 4.7, 13.6 | 17.0 | 96, 161 | 53.8 |

**So this alone does not meet the aim for reads,** which is a count's p50 under 0.5 ms. Two reads in three are still held, for 5.2 ms on average: the rest of the question that is under way, and then their own. [A schedule](schedule.md) is needed.

## Options that were not taken (reasoned)

- *Asking at once in a flat tree too.* Settling there takes about a millisecond, and going back costs a miss a second fill.
- *Keeping the root's answer for nodes without a lease.* It is one call and not three, but all go to the busiest node, and each waits for a call of the roll.

## Wrong guesses

- We wrote the voters' answer back to a whole new majority. A distant voter's own register always lags, so each of its questions took two round trips: 1.6 s for a read over links of 200 ms. It now tells only those that lacked the epoch.
- The root's question was passed on by any voter, so a node with one working link could read. Asking a majority lost that. After half a lease a node now has any voter ask for it.
- Each question also told the voters what its node took to have settled. A node of an abandoned history has no lease, so it asks all the time, and its numbers are used again. We found that by reading, and no test shows it. A question now tells nothing.
- A node without a lease did not time its renewals, and so did not know how long an answer usually takes.

## What nodes count

`epoch/src/waits.rs` has the held reads, the waits without a lease, the questions, and each leg of a write from its shard's report until it has settled.
