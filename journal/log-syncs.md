# A cheaper sync of the log: measured, not built

**Problem.** At about 300 syncs a second on each node, the log was 9% of the work of a one-core node.

A test program polled on one core while a durable write was made every 3.5 ms, and added up the time that it lost. These are three runs, each
the median of seven rounds, less what it lost with no write.

| | µs for a write |
| --- | --- |
| a thread appends and calls `fdatasync`, as the log does | 165, 211, 122 |
| the same over zeros that were written ahead | 178, 190, 119 |
| a thread overwrites with `O_DIRECT` and `O_DSYNC` | 155, 151, 103 |
| the polling thread submits that write to io_uring | 43, 65, 31 |

*Wrong guess:* that the page cache was the cost. Most of it goes with the thread, which sleeps and wakes for the request, the data and the flush.
With io_uring some of that work may only have moved to another core, which the program would not see.

`raft-engine` lets us replace its file system, but its calls block. So it can give only the third row, which is about 0.5% of a two-core node. The last row
would save about 2%. It needs a log that is written without a thread, and a second way for where io_uring is forbidden. We left it for when larger costs are gone.
