# DDL beside a stopped shard held up the others (nb1, nb2)

**Found by** an outside review of lost shards, in the fix for co1.

**How it showed.** With one node down and another back empty, `ALTER TABLE` kept writers of sound shards out for 15 s. `DROP ROLE` took as long, whatever its timeout.

**Cause.** Both counted the replicas that ran, though one had no vote. The wait after a revocation had its own patience.

**Fix.** Both ask whether the shard is stopped, as writes do. The wait ends at the statement's limit. That costs nothing while the shards are sound.
The sequencer's and the leaders' own judgements of a lost shard still count running replicas.

**Test.** `ddl_beside_a_shard_that_waits_for_a_node_holds_up_no_other`.
