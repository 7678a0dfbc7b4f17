# Batches that wrote in one order deadlocked (qd1)

**Found by** a test of the fix for fk3, in [tx27](tx27-batches-on-a-hot-row-stayed-slow.md), which caused it.

**How it showed.** Two batches waited for one row and then for another. One got `40P01`, if it had waited for five seconds or its session had an advisory lock.

**Cause.** Both had a turn at the first row, and each waited for the other's to lock it. Only then, and not later or beside such a lock, did one start again.

**Fix.** With [leads](a-later-write-passed-a-waiting-batch.md), batches that queued for a row no longer have their turns together. Two that found it free still can, so a deadlock among turns always goes on as a transaction, which finds a true one again.

**Test.** `batches_that_write_in_one_order_do_not_deadlock_however_long_they_wait`, in `crates/node/tests/isolation/lone.rs`. Without the fix, its second story gets `40P01`. Leads alone mend the first.

**Cost.** A true deadlock of such a batch is reported one search later.
