# Rows were cached with an enum's old label (fo20)

**Found by** an outside review of following.

**How it showed.** On PostgreSQL 14.12, labels were renamed beside an open transaction. Rows that were written long after were cached with the old label.

**Cause.** Before the releases of May 2025, the WAL sender loses invalidations. We worked around that only for the publication's members, which also renews a table's description but not a label.

**Fix** (`follower/labels.rs`). On those releases, a copy of a table with an enum waits for the open transactions, and then for a new sender that begins beyond them. A follower that has
retraced the stream also takes a new sender, since it may have gone through such a transaction again.

**Cost.** The stream starts once more in each case, on those releases only. It is unmeasured.

**Test.** `labels_that_are_renamed_beside_an_open_transaction_do_not_stay_in_the_stream`, which can fail only with such a release first on the `PATH`.
