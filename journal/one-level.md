# One level, and two commits in flight

**The problem.** On [forty servers](fifth-large-run.md) a write took 102 ms at p50, where a round trip took 4 to 6. The aim is 50. [Its legs](large-ticks.md) were its shard 15, sequencing 32, showing 30 and the promise 25.

## A model of those machines

```sh
simulated-quillhouse --nodes 40 --scale-each 0.000003 --rate-each 100 --write-share 0.5 --client-rate 5 --seconds 6 --jitter 2 --stalls 0.06
```

A message takes 1 to 3 ms, and 6% of woken tasks wait up to 10 ms for a core. We chose those two figures so that the old build's legs match the real ones. Its shard is then slower than theirs, and its promise shorter.
It has no CPU, so it does not show what 39 children cost the root. Each column is one run, in ms.

| | real, before | before | two in flight | one level | **both** | both, and no wait for leases |
| --- | --- | --- | --- | --- | --- | --- |
| a call on the leases' lane | 5.6 | 5.0 | 5.0 | 5.0 | 5.0 | 5.0 |
| its shard | 15 | 22 | 22 | 22 | 22 | 22 |
| closing, for the first report | 8.6 | 9.2 | 9.2 | 9.3 | 9.2 | 9.3 |
| waiting for the last commit | 2.4 | 2.9 | 0.9 | 3.2 | 0.6 | 0.6 |
| committing | 8.7 | 9.1 | 9.9 | 9.9 | 10.1 | 10.4 |
| showing | 30 | 26 | 26 | 17 | 17 | not waited for |
| the promise | 25 | 17 | 17 | 14 | 14 | 12 |
| **a write: p50** | 102 | 89 | 88 | 73 | **71** | 55 |
| **p99** | 188 | 117 | 119 | 101 | **98** | 82 |

On a calmer network (`--jitter 1 --stalls 0.02`, a call of 4.0 ms) it went from 61 and 84 to 50 and 71, all of it from the one level.

## What was built

- **Promises no longer end at 50 ms.** They stay at their longest, which [later became 100](a-thousand-again.md). A node's wish stops there too: it could grow to 200 ms, and falls by only 4 ms a second, which would have kept promises long for 40 s after a bad spell.
- **Up to 64 nodes are all children of the root.** A cluster of over 16 is still *large*: it has words, a control thread and the same closing.
- **Relays come back while frames are bulky** (`epoch/src/relay/bulk.rs`). The root counts the compressed bytes that it would send to all. Over 64 MiB a second, its pulse tells the nodes to take their places under relays. They return after 5 s under half of that.
  At 33 bytes for a write, forty servers have relays from about 52,000 writes a second, and during a load. A fixed limit of nodes could not do: 64 nodes at their share of the target would take 200 MB a second.
  **The first very large frame still goes to every node from the root,** since nothing announces it. And in several zones, more copies cross between them.
- **Two commands in flight** in a large cluster (`epoch/src/sequencer/flights.rs`). It gains 2 ms where a commit takes about a tick. With commits of 16 ms, as on the worse machines, 0.8 s had 57 epochs before, and has over 85.
  A command may follow only one that just moves the cut. So the leader's orders need no pause: it knows which epoch they will find, and the ledger voids them if it is wrong.
- **The views' grace is shorter by the real promise,** and not by a fixed 10 ms. Simulated views take no time, so this is reasoned: at 1.8M reads a second it was about 13 ms, and would be about 3.

## What was not built

- **Reading the root's clock five times as often** changed nothing in the model: 5.3% of requests were held either way. Real machines' doubt was [already about their quickest round trip](clocks-of-machines.md), and no reading can be tighter than that.
  So the reads that are held for the doubt stay: a changed answer must wait for as long as two nodes' clocks cannot be told apart.
- **Words at a tick's end** (reasoned). A word every 5 ms costs a write 2.5 ms on average. To save that, the root would have to know when an epoch will be ready, and showing varies by more than 5 ms.
- **Telling the voters and the nodes at once** (reasoned) would save a round trip. But a node could then release an epoch of which no voter knows. When the root dies, whoever asks the voters could go neither back nor on, and changed answers would wait for the election.
- **Not waiting for leases** is the last column, from a spike that released each epoch as soon as it was committed. It is the only change that comes near 50 ms. It gives up that no hit waits through an election: every read would need a word, or the voters.
  To keep that, each voter would have to send promises of its own, for five times the messages.

## What stands in the way of 50 ms

A write still makes six round trips in a row: to its leader, its Raft, to the root, the sequencer's Raft, showing, the voters' note, the word and the doubt, where the single hops count half. One of them is the slowest of forty.
It also waits 5 ms for the tick, 5 for the closing and 2.5 for a word. That is 50 ms where a round trip takes about 4 and seldom more, and about 70 on the machines that we had.
