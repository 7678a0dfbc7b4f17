# One slow node drained every other node's cache

**How it showed.** With one node of five stopped for half of each 100 ms, the healthy nodes' hits fell from 76% to 50% in 100 s, and their fills for each read doubled.
On forty servers, where some node always is slow, hits of comment pages fell from 64% to 4%.

**Cause.** The [rule for guests](x13-a-crash-churned-the-survivors.md). While any node was away, each new key that a node did not own competed for a 32nd of its memory.
That rule dates from when a key lived at its owner. Nodes have since come to keep their own copies of all hot keys, so as the hot set drifted, only the owned ones got back in.

**Options.** Applying the rule only to the absent node's keys would still keep those out of every cache for as long as it is slow, and on forty a tenth of the nodes are.
It would also keep two ranks, two bars and a model of who is away. So the rule is deleted. A dead node's hot keys may now displace cooler ones, as any hot key does.

**Result.** Fills for each read on the healthy nodes rise 1.05 times, where they rose 2.05 times, and hits stay at 74%. That was one run, on four busy cores.

**What went wrong.** The 32nd that was kept free for guests was in effect the memos' least room, and it set how far below the limit the bar of admission starts.
Without it a full node evicted nothing, and a scan of cold keys made resident results cede room. It stays, as the part that is always ceded to memos.

**Tests.** `crates/sim/tests/sim/absences.rs`, first of all `keys_that_become_hot_while_a_node_is_away_are_kept_wherever_they_are_read`.
The old story required that the survivors lose no key at all, however cold, which is the rule itself. Its successor requires that they lose none that they are reading.
The new story reads a counter that came with the fix, so it was not run on the old code.

`bench crash` on three busy cores, once each, met seven of its eight bars before and after. Before, resident keys' hits fell by 3.6 points, against a bar of 1. After, and with [programs](../programs.md), they fell by 0.2,
but their p99 was 3.1 times the usual in one second of 70, against a bar of 2. It was not run on five nodes.
