# Batches on a hot row stayed slow after one lock

**Found by** timing the fix for [tx7](tx7-a-lone-write-had-its-own-way-to-wait.md), which caused it.

**How it showed.** After one transaction had locked the row, 12 clients' batches fell from 283 to 23 a second, for as long as they came.

**Cause.** A batch that met a lock became a holder, and so the next met a lock too.

**Fix.** A batch of inserts and of updates by key waits as a lone update does: each statement finds its row, and queues for a turn that keeps out no other such write.
If a later statement has to wait, the batch first locks its earlier rows in earnest. Without that, `a_batch_that_waits_holds_its_earlier_rows` failed.

**Test.** `batches_on_a_hot_row_are_quick_again_after_one_lock`, in `crates/node/tests/isolation/lone.rs`. Before, the lock made 1,200 batches take 21.5 s of simulated time in place of 6.0.

**A test of this fix found two bugs in it.** A batch held a row that its `DO NOTHING` had passed over, and so deadlocked (fk2). It also gave up its turn to take the lock, and lost the row to a later waiter (fk3).
It now keeps its turn. Each has a test in `lone.rs`, which failed before.

**Left.** Batches that delete or have a `DO NOTHING`, or whose update finds no row, still wait as transactions.
It also let [a later write pass a batch](a-later-write-passed-a-waiting-batch.md).
