# Tests that needed luck

**Problem.** CI failed one test of 2,621: `catches_histories_that_merge` ran with its planted bug, and every promise was kept. It had [done so once before](ci.md#tests-that-changed). A test that passes says nothing
of how near it came to failing, so nobody knew which would be next.

## The story had two holes

Twelve plain runs all caught the bug, so the guesses had to be provoked. The client that makes and drops a cache was made to do so without rest, and three or four runs shared five cores.

| story | missed | why |
| --- | --- | --- |
| as it was, but for a last look at the row | 2 of 6 | It closed the door on new clients, but those inside went on. In both, an `ALTER TABLE` was under way when the disks were copied. If one history gets a change of the catalog that the other lacks, neither can pass for the other's future, and the plant is never reached. |
| with a restart without clients first | 2 of 32 | In the one whose logs were kept, the sequencer took the returning node's word, and let it start its shards. One of those saw the fork and stopped the node within 15 ms. The rebuild's first attempt failed, probably as a shard changed its leader, and the second no longer heard that node. |
| and with a returning node that holds no replica | 0 of 36 | Nothing but the sequencer can stop it, so it is heard until the rebuild is done. |

Which hole CI met is unknown, since its files are gone. The sound story now runs both ways, and demands its row again after the sequencer's verdict.
A wrong guess: that waiting for every node to be `up` would close the second hole.

## How near the others came

For each planted bug, the violations of the promise that it must break were counted, in two runs. Seventeen of the twenty had over 25, or every node's complaint, or a time that was twice its limit.

| test | violations | what was done |
| --- | --- | --- |
| `catches_a_holder_with_no_lease` | 4 to 9, in five runs | Its one client on the cut-off node chose among three sequences, and waited half a second for each of the other two. By that, about one run in 500 had none. Each node now has a client that asks only for its own: 39. |
| `catches_a_direct_fill_that_lags` | 11 and 13, and after cells were deleted 4, 6 and 13 | It needs a direct fill of a key that the last epoch changed, and small caches made few of those. Its nodes are now thrifty, and make one for most changes: over 900. |
| `catches_an_old_announcement` | 19, 39, and later 10 | nothing |

Sixty-one sound runs were made three at a time on five cores, which is about half of what CI gives them.

| limit | own tables | in front of a PostgreSQL |
| --- | --- | --- |
| a hit, 1 s | at most 0.31 s | 0.69 s |
| past a timeout, 1 s | 0.46 s | 0.73 s, of which 0.5 is by design |
| writes resume, 2 s | 1.43 s, and mostly under 0.8 | 1.25 s |

That leaves out six which failed, all beside or among 17 nodes, with 23 to 37 nodes on the five cores. In those that were read, statements were timing out before the fault began.

- **Kept results** answered 275 reads in one run, of 200 needed. Unlike every other count, that one earned no overtime. Now it does.
- **Overtime** was counted from the end of the run's time, which one long story could outlast. It now begins after the last fault.
- **Seventeen nodes** kept six cores 70 to 80% busy in CI. They get eight.
- **`dying-successor`** said that it kept the clients away, and did not. A session now leaves once its node is no longer a target. That story still has a window, of 3 s, in which to see a vote and kill.
- **The other tests on real processes,** 523 without the benchmarks and the upgrades, ran seven at a time on five cores, where CI gives each two. One failed: `pgbench` did not commit its 100,000 rows within the default timeout. It gets four cores.
  Those that time something already repeat their story until one attempt tells.

Every fault test now prints its report when it passes, so `target/nextest/default/junit.xml` has these margins for each run of CI.

## Rejected

- **Running a planted bug until it is caught.** It could not fail by luck, but would no longer show that a run as short as the sound ones notices the bug.
- **Asserting that the first story caught it.** That is stricter than the old test, and would turn any hole that is left into a failure.
