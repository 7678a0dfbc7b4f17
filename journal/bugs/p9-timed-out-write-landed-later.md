# A write that had timed out landed on top of the client's next one

**How it showed.** A node's links held its packets for a second. An `UPDATE` there got `40003`, and the client found on another node
that it had not been applied, and wrote again. A moment later the row had the first value.

**Cause.** A write to one shard carried no deadline, so its leader proposed it whenever it arrived.

**Fix.** Each write of a call carries a cutoff on the sequencer's clock, a tenth of its time before its deadline. The leader looks at
that whenever it proposes the write, and logs one that is late so that every replica refuses it, unless it has run before. So when a
client is told `40003`, its write is ahead of any later one in its shard's log, or will never be there. Nothing can bound a write
whose connection was lost, but its own timeout.

At first the leader went by the sequencer's last pulse. If the leader was the one that was paused or slow, that had waited as long as the
write, which then still landed. Both ends now go by the promptest pulse of the last half minute or more, and their own clocks since
(`epoch/src/relay/steady.rs`). That is wrong only if every pulse of that time, or of a new sequencer, came later than the margin.

**Test.** `crates/node/tests/isolation/tokens.rs`: `a_write_that_timed_out_does_not_land_on_a_later_one`,
`a_leader_that_hears_everything_late_still_knows_that_a_write_is_too_late`.

**Cost.** A write that reaches its leader in the last tenth of its time, or just as a new sequencer moves the clock on, gets `40001`.
The call between nodes has a new field, and shards' logs a new kind of expectation.
