# A lone `INSERT` drew its id before a `LOCK TABLE`, and committed after it (qa5)

**Found by** an outside test of sequences beside locks.

**How it showed.** A consumer took `LOCK TABLE events IN SHARE MODE`, read the rows above its last id, and committed. Acknowledged rows later appeared below that id.
It took a slow `INSERT … SELECT`, or a pause of the inserter's node. In PostgreSQL an `INSERT` has its table before it draws.

**Cause.** A lone `INSERT` or batch takes no lock. It met a table's lock only if that was held when its ops reached the shard. Even then it kept its ids, if the holder had gone before it could wait.

**Fix.** The write says which epoch its node had before it drew. A shard's leader remembers, for each table, the first epoch after the last strong lock was given up (`shard/src/locks/reopenings.rs`), and holds a write that is older.
That write takes the table's lock, whose grant tells the same epoch, and draws again only if that is later than its own. So one that has only met a row's lock keeps its ids, as before.
The epoch rides in an `Expect::Undisturbed`, which the log already knew, so no stored format has changed.

Taking the lock first was the other way. It would add a request to every insert, and a dead node's locks would hold up the table's writers.

**Cost.** An ordinary insert has no further round trip, and a few more bytes in the log. One that a lock overtakes runs twice and skips its first ids. So may one that is under way while its shard changes leader.
If the database has a sequence, the end of a transaction that had a table whole waits for one more epoch, for at most a second. Without that, the next insert would skip an id, as after `TRUNCATE … RESTART IDENTITY`.

**What it rests on.** A row or a `setval` that the holder saw is in an epoch, so for those the order of epochs is a proof. A watermark from `last_value` alone also needs the holder's node, or a shard's leader, to have the inserter's epoch by the release.

**A new leader** knows no earlier locks. At first it took its own epoch of a second before, since a table stays in the register for two. A node that had been paused, and led again within a second, let the old id through (`crates/sim/tests/sim/reopenings.rs`, which failed).
Now it holds every draw from before the epoch that announces its term. That epoch was made after the term began, so it needs no clock and no further message. A holder that let go at a deposed leader tells the new one with its claims, unless its node has died.
The price is that every insert which is under way at a change of leader skips its ids. Logging each table's epoch would spare those, but changes a stored type.

**Test.** `crates/node/tests/isolation/numbers.rs`: `no_id_that_was_drawn_before_a_lock_of_its_table_commits_after_it`. Two more check that no id is skipped needlessly.
