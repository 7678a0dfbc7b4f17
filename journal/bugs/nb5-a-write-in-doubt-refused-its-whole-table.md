# One write in doubt refused its whole table (nb5)

**Found by** an outside test of lost shards, in [the fix for hi2](hi2-a-write-appeared-after-it-was-found-missing.md).

**How it showed.** After `40003` from a lost shard, that connection, and each that had its token, got `40001` for the table's resident keys on sound shards.

**Cause.** A statement was held against a doubt by its tables alone. At a level with a snapshot, not even by those.

**Fix.** A statement's *reach* is worked out from its equalities on shard keys, with its parameters (`query/src/reach.rs`). It waits only if that meets a shard in doubt, or one that has split from it.
A snapshot may be taken beside a doubt that is stuck. Its transaction gets `40001` if it reads on after the doubt has ended.

**What is left.** A query that finds that table's rows by any other column is still refused, since the write may have added one. So is one that reaches them through another table's rows, which only running it could clear.

**Test.** `a_write_in_doubt_on_a_lost_shard_refuses_only_what_it_may_have_changed`, in `node/tests/migrations/doubts.rs`, which failed before.

**Cost.** A walk of the statement, only in a session that has a doubt.
