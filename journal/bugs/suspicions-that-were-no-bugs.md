# Suspicions that needed no fix

- **A cached sum of 256 floats or more can differ from an uncached one in its last digits.** The cached one is exact until it is rounded once. The other rounds at each row, as PostgreSQL's does, where
  the digits depend on the plan too. Making it exact would make it differ from PostgreSQL's. [The page on SQL](../../docs/sql.md) says so.
- **An `UPDATE` in a transaction once counted 0 rows under partitions, and its commit was refused.** That fits [a lagging node's search](p3-searching-writes-missed-rows.md), which is fixed.
  It was not reproduced, also by [transactions that were aimed at it](../checks.md#aimed-by-hand-at-0230988).
- **Statements hung for 7 s when following.** A killed process [took that long to close its sockets](../following.md), on a starved machine. It was not reproduced.
- **The farewell's second rule, and recovery with five voters, had no test.** They have now, in `crates/replica/src/tests/recovery.rs`, and hold. Each test loses a write if its rule is waived.
- **With 30% of the packets between nodes lost, a pool missed a write.** Its node had been cut off, for a fraction of a second. A lost packet holds up a connection for 200 ms or more, and if that happens to
  the frame and to the warning by way of a third node, nothing can tell the node in time. On real processes with 10% and 30% loss, all 9 misses were of writes that had been sent 167 ms or more before. In the simulator,
  with losses as such delays, all 73 were on a node that had heard nothing of the write's epoch, and that had had no warning or was out of touch. [The page on pools](../../docs/connections.md#pools) now says how brief a cut is enough.
  `where_messages_are_lost_only_a_node_that_was_waited_for_in_vain_misses_a_write` is the test.
- **That test failed on 4 of 16 network seeds,** with a miss 12 to 102 ms after the write was sent. The test was wrong, since it took the epoch that was waited for to be the first write's that the node lacked.
  In three, the root had waited its 160 ms over the epoch before, which the node came to have. Both warnings were lost, then its answer and the next frame, and a node is not waited for again until it is heard.
  In the fourth, the wait was over an epoch that held no acknowledged write. The test now counts from the first epoch that the node lacked or that was not yet unanimous. It makes its earlier check too, which holds for its own seed.
  On two more seeds of 200, a node that trailed heard nothing for 350 ms, and its read then gave up, as that of a node that is cut off does. So such a read's own wait counts too.
  The workload, the seed and the 160 ms are the same. It still fails if warnings are not waited on, or if a node that is warned does not trail.
  A review found that it then passed if a trailing read gave up after only 170 ms, which the first test caught. Such a read may now miss only an epoch that began 350 ms before its answer.

Another suspicion, PostgreSQL's "could not map filenode", [was a bug](a-new-slot-overlooked-a-migration.md).
