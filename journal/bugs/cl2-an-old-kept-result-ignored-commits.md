# cl2: an old kept result ignored every commit

**Found by** an outside test of clients, which moved PostgreSQL's counter forward.

**How it showed.** After 2^31 transactions, a kept result missed the session's own update.

**Cause.** Each commit was compared with the snapshot of the result's fill, modulo 2^32.

**Fix.** A result keeps no snapshot. Any commit with one of its signs that is heard of later ends it. The snapshot judges only commits that were heard of during the fill.

**Test.** `a_commit_ends_a_result_however_many_transactions_later_it_comes`. An older test demanded that a commit which the snapshot shows leave the result alone, and now uses a commit to another table.

**Cost.** A result that is filled between a commit and the news of it is filled again. Unmeasured.
