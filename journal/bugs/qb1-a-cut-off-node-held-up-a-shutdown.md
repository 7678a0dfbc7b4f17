# A node without a majority held up cloning and a smart shutdown (qb1)

**Found by** an outside test of [the fix for dr12](dr12-a-cut-off-node-held-each-relayed-read.md), which caused it.

**How it showed.** With two of three nodes down, `CREATE DATABASE … TEMPLATE` got `55006`, and a smart shutdown never ended.

**Cause.** The connection that looks for a follower never left.

**Fix.** Like the follower, it checks each second whether a statement needs the database to itself. It also logs in afresh every ten seconds, which a server that is shutting down refuses.

**Test.** `a_node_without_a_majority_gives_way_to_cloning_and_to_a_smart_shutdown`, which failed before.

**Cost.** If that login takes over 0.2 s, the node's relayed reads are held for the next second.
