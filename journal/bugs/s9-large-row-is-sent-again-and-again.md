# A large row was sent again and again

**How it showed.** At 1 Gbit/s, one row of 60 MB was logged dozens of times, nodes were marked down, and other clients' writes
failed.

**Cause.** A call's timeout counted ops and not bytes, and each repeat became another entry. Entries travelled in front of
heartbeats.

**Fix.** A call, and a transaction's attempt, get 80 ns more for each byte. An append of 4 MiB or more takes the bulk lane, with
its group's later appends until it is acknowledged, and is not repeated before it can have arrived
(`crates/replica/src/replica/freight.rs`).

**Test.** `crates/shard/tests/cluster/writes.rs`: `a_large_write_is_given_time_to_travel_and_is_logged_once`. The simulated
network has no bandwidth, so the choice of lane has only the unit test in `freight.rs`.

**Cost.** A write of 60 MB that is really lost is repeated after 5 s, not 0.4 s, unless its leader changes. Each write is measured
once more.
