# A pool's reads went back between nodes (de1, hi10, re19)

**Found by** outside reviews of the promises, of faults under load and of the relay.

**How it showed.** A client read a counter on each node in turn, and a few reads in a thousand were lower than the one before. With one node 60 ms away, many were.

**Cause.** Each node showed an epoch as soon as it had applied it. Only a write's reply waited for the others.

**Fix** (`epoch/src/lease/ground.rs`, `view/src/settling.rs`).

- A cached answer says since which epoch it has been the same. It is held until that one has settled, so a resident key that has not changed waits for nothing.
- A miss, a list of keys and an uncached read do not know when they last changed, and wait for the epoch that they read at.
- If settling is 40 ms late, the read asks the root what has settled, and is answered there. So it does not wait out a dead node's lease. To be able to go back, a session rises only to its answer's last change.
- A kept result that is newer than the node's last barrier is held as its fill's reply is.

**Not chosen.** Holding without asking would stall each changed key for the whole lease of any node that dies.

**What it left.** Reads still went back [beside a silent root](a-read-went-ahead-of-a-silent-root.md), and [after a commit or a lock](fi1-a-session-was-shown-what-its-pool-was-not.md). Both are fixed.

**Cost.** In the simulator, with links of 1 to 2 ms, the longest read of a key that is written without pause took 8 to 16 ms. It took 44 ms when another node was cut off, and 140 ms when the root was. Before, a hit took no time.
Its cost to throughput is measured only [with the other fixes](../checks.md#what-the-fixes-cost).

**Tests.** `reads_on_one_node_after_another_never_go_back` and `no_read_waits_out_the_lease_of_a_node_that_has_failed`. The rule for kept results has none.
