# Stopped shards read as healthy, and held their writes for seconds

**How it showed.** Of five nodes one was dead, and another had crashed and restarted. The shards that they shared took no writes, but `tributary_shards_without_majority` was 0 everywhere.
Each write to them kept its connection for 2 s, so a pool's writes to sound shards fell from 950 a second to 9. With both nodes simply dead, all was right.

**Cause.** The gauge and the refusal went by the membership, where a node that is `recovering` counts as live. Only the replica itself knew that it could not vote.

**Options.**

- *Count only nodes that are up.* A node is `recovering` while any of its replicas lags, or while it reads its disk for damage. Its other shards would be refused although they work.
- *Remember at each gateway that a search for a leader has failed.* Some write has to wait again to find out that the trouble is over, and a gateway knows no reason to give.
- *Put it in the membership.* That is stored, and costs every node a frame at each change. And it would outlast its cause if the node died before taking it back.
- **Chosen: in the pleas for leases** (`epoch/src/stoppage.rs`). Every node asks the voters every 80 ms anyway, and their answers reach all. The word ends with the next plea that lacks it.

A stuck replica alone stops nothing, since it may only have a broken link to a leader that works. A shard is stopped if those that are live and not stuck are no majority.

**`/readyz` stays 200**, and names the shard in its body. All nodes see the same, so a 503 would have a balancer take away all of them.

**Not covered.** Writes that are in flight when the shard stops still wait, for 2 s or until their timeout. A statement that locks or searches first asks the sequencer for an epoch, so its refusal takes that round trip too: 8 to 16 ms in the simulator, where a hop takes 2.

**Tests.** `crates/sim/tests/sim/stoppages.rs`, and the scenario `reseat`.
