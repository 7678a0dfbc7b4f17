# A node's memory rose throughout a soak

**How it showed.** With 80 MiB of budgets, a node grew from 200 MiB to between 300 and 355 in twelve minutes, and had not stopped.

**Cause.** We found no leak. The soak was repeated on three nodes of two threads, with a mix of writes, DDL and evictions, on a machine whose load was over 100, and for six of the later minutes beside many busy loops. These are the largest node's MiB and threads, from one run each:

| minute | as shipped | without huge pages, and purging at once |
| --- | --- | --- |
| 2 | 317, 29 | 150, 27 |
| 10 | 479, 35 | 244, 33 |
| 14 | 466, 35 | 264, 42 |
| 22 | 530, 44 | 308, 51 |
| 26 | 523, 44 | 363, 51 |
| 29 | 606, 50 | |

At minute 26 of the second run, the allocator's own tables on two nodes showed **124 and 126 MiB in use**, of 275 and 360. Three things make up the growth, and each has a bound.

- **The index of the Raft log.** A third run sampled Rust's allocations for 14 minutes. This grew from 4 to 30 MiB, and all else stayed between about 20 and 43. A node keeps five flushes of 32 MiB,
  an entry counts as 128 bytes at least, and its index takes about 48. The first run's log had its full size by the twelfth minute, and its memory was level from the tenth to the sixteenth.
- **Freed blocks in each thread's pages,** which are most of the rest: up to 11 MiB for a thread, and 21 for the busiest two. A worker that is kept from its core looks stuck, and is [relieved](../../crates/host/src/workers/relief.rs)
  by a spare thread. Spares were kept, and their pages filled in as they were used. There are at most 64, beside 16 for the disk and a few more.
- **Huge pages,** which make the unused parts of those pages resident, at once or when the kernel later joins small ones. They added about 200 MiB.

**Fix.** A spare ends once it has been idle for 10 s, and first frees the blocks that it has kept for reuse. After three spells of 30 costly clients, each followed by 22 s of light load,
a node had 26 or 27 threads and 369 or 379 MiB, where it had had 52 or 53 and 489 or 498 (two runs each, of a debug build, from about 180 MiB). The allocator gives memory back only
while the node has some work. [The page on failures](../../docs/failures.md) lists all three causes.

**Test.** `crates/host/src/workers/tests.rs`: `spare_threads_end_once_they_are_not_needed_and_others_are_hired`.

**What is left.** A node that stays crowded keeps its spares. The soak was not repeated, and no run was long enough to see a node with all 64.
