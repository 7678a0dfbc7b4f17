# A batch drew its id before it had the row that orders it (qa6)

**Found by** an outside test of sequences beside locks.

**How it showed.** Clients sent `UPDATE streams …; INSERT INTO events …` as one batch. Later versions got lower ids, so a consumer that polled for higher ids missed rows. A lone `SET at = clock_timestamp()` moved its row's time back.

**Cause.** Statements that read nothing made all their draws first, and were sent with no lock.

**Fix.** They go that way only if nothing is drawn once PostgreSQL would hold a row that exists. Otherwise they run as a transaction. A batch that only inserts, or inserts first, is as before.

**Test.** `crates/node/tests/sessions/draws.rs`. Without the fix, one test finds the ids out of order, and the other that the time went back.

**Cost.** Such writes take their row's lock, so those of one row commit one at a time. Unmeasured.
