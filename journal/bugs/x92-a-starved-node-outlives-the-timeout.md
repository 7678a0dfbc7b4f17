# On a starved node, a small write outlives its timeout (open)

**How it showed.** Three nodes shared one core with up to 100 busy loops, under large writes. Small writes that read, with a timeout of 1 s, took up to 7.9 s, against promises E3 and L2.
On six cores they took at most 1.5 s. No answer was wrong, and no write was lost.

**Cause.** A statement reads the node's own replica on its own task, and moves to another thread only if it needs the disk (`shard/src/service/reads.rs`). No timer can end it meanwhile.
The threads were looked at twice while a write was 2 s overdue. Once it was scanning a page. Once it waited for the store's `layers` lock. A scan held that while it made an iterator
(`store/src/rocks/mod.rs`), and so waited for RocksDB's mutex, which a flush of low priority seemed to have.

**What was tried.** Ordinary priorities for the store's threads, or for those aside, did not end it. No change to the code was tried, since neither of the two that would help is small:

- A scan could make its iterator outside the lock. But taking the buffers and the disk under one lock is what makes it see whole batches, and the scan itself would still wait for the mutex.
- Every read of a replica could go to another thread. That puts a change of threads into each miss and each write that reads.

**Test.** `tests/known/x92_a_starved_node_outlives_the_timeout.py`, an expected failure. It rests on timing and fills a core with busy loops, so it runs only when asked for.
It ends at the first small write that is over a second late, and cannot tell what that one waited for.
