# Backups failed although a majority was up

**How it showed.** Under the history check's storms, four of nine backups failed, as with "every snapshot of a shard is out of reach".

**Cause.** A snapshot lives in a node's memory, so restarting each replica in turn lost it. A page was given up after five rounds, which take 5 s where calls fail at once, though snapshots last 30 s.
And beginning had only five attempts, which a table that keeps being dropped or emptied can use up, and none if the node that was asked died or could not reach the sequencer just then.

**Fix.** A backup that has lost its snapshot empties its file and begins again, up to four times (`backup/src/take.rs`). It asks for a page for as long as a replica may hold it,
tries for a minute to get a snapshot, and asks four members at once for a new epoch. The first node waits 20 s for the sequencer.
With `--nodes 5 --seed 41052 --fault storm`, 7 of 10 backups succeeded before, and 7 of 7 after (one run each).

**Test.** `crates/node/tests/backup/taking.rs`: `a_backup_outlasts_a_restart_of_every_node_in_turn`, `a_backup_waits_for_the_node_that_it_asks_to_be_back_in_touch` and `a_backup_begins_although_…`.
`crates/shard/src/snapshot/mod.rs`: `a_backup_asks_for_a_page_for_as_long_as_it_may_be_held`.

**Cost.** A backup that cannot succeed takes minutes to say so. One that begins again is of a later moment. It still fails if the node that it is given is down for its first 10 s, since it knows no other.
