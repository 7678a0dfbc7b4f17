# A sequencer on old disks aborted writes that it had committed

**How it showed.** Three voters, a minority of every shard, came back on disks from just before a write across shards, after a power cut of all nodes. The write had been
acknowledged and was gone. If one node had logged the commit and started late, 23 of its 40 rows were changed for good. A migration was lost in the same way.

**Cause.** With no witness to say otherwise, the sequencer took its log to be whole, and aborted whatever had run out of time meanwhile.

**Fix.** A leader without a majority of voters that were up all along puts every shard in doubt, in its log (`epoch/src/sequencer/doubt.rs`). A write across shards is held until each of its
shards has had a leader that knows of no lost epoch, and whose log is in the cut. It commits if all had prepared. A node that starts meanwhile waits up to 2 s for that before it serves, since a token may name a lost epoch. The two outcomes that this would not give again, a migration's commit and an
abort that no shard voted for, are told to the client only once a shard has logged them (`shard/src/client/transaction.rs`).

**Test.** `crates/sim/tests/sim/histories.rs`: `a_write_is_kept_although_nothing_shows_that_its_decision_was_lost`,
`a_write_stays_whole_although_the_only_node_that_logged_its_outcome_comes_late`, `a_migration_is_kept_although_the_disks_go_as_it_is_acknowledged` and
`a_write_that_was_refused_stays_so_although_its_decision_is_lost`. Two more are in `crates/epoch/src/sequencer/ledger/tests.rs`.

If a shard is missing for longer, the held write stays hidden on the others until it returns, and [its token waits](p2-token-of-a-lost-epoch.md).

**Cost.** After a restart of most voters, nodes serve up to 150 ms after the shards' elections, or 2 s late if a shard is missing. Writes across shards that were in flight keep their locks while one of their shards is missing.
A write whose time runs out before any of its shards has answered ends in `40003`, where it had `40001`. A migration that writes takes one more entry and epoch. The sequencer has two more requests and one more record.
