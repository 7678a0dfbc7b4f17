# On a starved node, a small write outlived its timeout

**How it showed.** Three nodes shared one core with up to 100 busy loops, under large writes. Small writes that read, with a timeout of 1 s, took up to 7.9 s, against promises E3 and L2.
On six cores they took at most 1.5 s. No answer was wrong, and no write was lost.

**Cause.** A statement reads the node's own replica on its own task, and moves to another thread only if it needs the disk (`shard/src/service/reads.rs`). No timer can end it meanwhile.
The threads were looked at twice while a write was 2 s overdue. Once it was scanning a page. Once it waited for the store's `layers` lock. A scan held that while it made an iterator
(`store/src/rocks/mod.rs`), and so waited for RocksDB's mutex, which a flush of low priority seemed to have.

**What was tried.** Ordinary priorities for the store's threads, or for those aside, did not end it. These were reasoned away:

- A scan could make its iterator outside the lock. But taking the buffers and the disk under one lock is what makes it see whole batches, and the scan itself would still wait for the mutex.
- Every read of a replica could go to another thread. That puts a change of threads into each miss and each write that reads.

**Fix.** A page of a scan runs in a task of its own. If its thread is stuck, the worker's spare takes over, and the statement's timer ends the wait. A lookup stays on the statement's task,
but gives the store's lock only 20 ms, and is then made again like one that needs the disk.

**Test.** With three nodes and 40 busy loops on one core, the 224th small write took 2.9 s before. Afterwards the slowest of 1,501 took 1.7 s, in one run of 180 s. At that share of a core, 0.7 s is 16 ms of work.
`a_read_that_must_not_wait_gives_up_on_a_lock_that_stays_held`, in `store/src/waiting.rs`, is the part that rests on no timing.

**Left.** A lookup can still wait for RocksDB's own mutex, just after a flush.
