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

## Options that were not taken (reasoned)

- *Asking at once in a flat tree too.* Settling there takes about a millisecond, and going back costs a miss a second fill.
- *Keeping the root's answer for nodes without a lease.* It is one call and not three, but all go to the busiest node, and each waits for a call of the roll.

## Wrong guesses

- We wrote the voters' answer back to a whole new majority. A distant voter's own register always lags, so each of its questions took two round trips: 1.6 s for a read over links of 200 ms. It now tells only those that lacked the epoch.
- The root's question was passed on by any voter, so a node with one working link could read. Asking a majority lost that. After half a lease a node now has any voter ask for it.
- A node without a lease did not time its renewals, and so did not know how long an answer usually takes.

## What nodes count

`epoch/src/waits.rs` has the held reads, the waits without a lease, the questions, and each leg of a write from its shard's report until it has settled.
