# A large write's rosters could be more than a link carried

**How it showed.** In the simulator, a node that had missed a large write never caught up over a slow link. With five processes sharing 200 Mbit/s, an `INSERT` of
200,000 rows put about 65 MiB more on the network than before there were [rosters](k5-a-large-write-evicted-other-keys.md), of which it had 4.6 MiB.

**Cause.** A frame may have 12 MiB of rosters, but the times around frames were not sized in bytes. A fetch of frames has a second, and was tried again in the
same way for ever. A shard's report was sent again after 100 ms, on the connection that heartbeats use, however large it was.

**Fix.** A node whose fetch has failed asks for the same frames without their rosters, and then asks the shards which keys changed (`epoch/src/fetch.rs`). Old frames, which
indexes fetch, never have them. A report's repeats are put off by 100 ms for each 64 KiB in flight, up to 800 ms (`epoch/src/reporter.rs`).

Frames still go down the tree whole, but [no heartbeat waits behind one](a-large-write-caused-elections.md).

**Test.** `crates/sim/tests/sim/loads.rs`: `a_node_that_missed_a_large_write_catches_up_over_a_slow_link`.
`crates/epoch/src/reporter.rs`: `a_large_report_is_repeated_later_but_before_its_shard_stalls`.

**Cost.** The request for frames has a new field. A large report that really is lost is repeated up to 800 ms later.
