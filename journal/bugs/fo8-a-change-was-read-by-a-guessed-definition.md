# A change was read by a definition that was guessed (fo8, fo9, fo14)

**Found by** an outside review of following.

**How it showed.** A migration dropped a column, added one of its name, filled it and renamed it, and the cache lacked the values (fo8). A follower that restarted behind a rename, an add
and a drop gave the old column's value to the new one (fo9). Renumbering keys during a copy lost rows (fo14).

**Cause.** The stream names columns, and does not number them. A change was matched by names with any definition that the follower had happened to see, and those were only in memory.
The replay of a copy took the key to have been unique throughout.

**Fix.**

- A commit is matched only with the definitions of the two surveys that it lies between (`follower/transitions.rs`). That also ends fo8 when its steps are separate transactions.
- A copy is kept only if columns just came or just went between those two. Their count then says which they are.
- The catalog lists the copies for which the stream has yet to pass such a change, and a new follower copies them again.
- A copy is made again when one survey finds two labels of an enum that are new to it, as in a new column. They may have traded names since a row was written. A test of this fix found that (fa1).
- A copy that is under way starts again when its key's index is another.

The catalog has new fields with defaults, so stored ones open as they are. Copies that were kept under the earlier rules are made again, once.

**Cost.** A drop and an add within one survey, a tenth of a second, cost a copy. So does `REINDEX CONCURRENTLY` of the key during one. Each added or dropped column takes a second change of the catalog. All are unmeasured.

**Tests.** `follow/transitions.rs`, and `keys_that_are_renumbered_without_their_index_lose_no_row_of_a_copy`.
