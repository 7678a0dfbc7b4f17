# The last copy of a shard erased itself

**How it showed.** A shard's three disks were lost. A fourth node had been leaving it, and its disk still had all 300 rows. After a restart with `--accept-data-loss` the table was empty.

**Cause.** A replica whose own log said that it had lost its seat took that for its release, and was erased as soon as it was opened, with or without the flag.

**Fix.** Only a replica that still has a seat gives a release (`replica/src/replica/release.rs`). So the copy stays until the group is seen to have a later one, and the shard can go on from it.

**Test.** `crates/sim/tests/sim/leftovers.rs`: `a_replica_that_was_being_moved_away_is_enough_to_go_on_from`.

**Cost.** A replica that has moved is erased one round trip later, and not while all of its group's members are out of reach.
