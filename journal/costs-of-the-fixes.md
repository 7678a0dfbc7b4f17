# What the fixes since `cad0be8` cost

Searching writes, row locks and `REPEATABLE READ` now take about a millisecond more, and an upgrade needs all nodes stopped. Each [bug's file](bugs) has its own cost; this page gathers those
that most users will meet. Throughput and the p99 of writes are no worse. The later fixes [have a section of their own](#since-bbb366f).

## Throughput

`tributary bench --generator-cores 14 --duration 20 --check-keys 3000`, each commit with its own generator and a profile of its own code. They took turns on an idle 32-core virtual machine, and these are all the runs.

| | `cad0be8` | `13f548e` | `cad0be8`, a day later | `2ae0099`, the last fix |
| --- | --- | --- | --- | --- |
| reads/s/core | 25,540, **22,249**, 11,067 | 23,168, **22,716**, 21,362 | **20,489**, 20,505, 15,675 | **25,734**, 26,888, 22,514 |
| write p99, ms | 28.1, **23.2**, 20.9 | 20.5, 22.1, **21.2** | 43.0, **24.9**, 22.1 | **22.5**, 22.5, 21.2 |
| hits, % | 87.4, 87.3, 87.1 | 87.1, 86.8, 87.1 | 87.6, 87.2, 87.0 | 87.0, 87.1, 87.0 |
| stale or wrong answers | 0 | 0 | 0 | 0 |

In each third run of `cad0be8` the machine's CPUs waited for their host, for 52 and 24 s, and under 2 s in every other. `13f548e` was a little slower than the runs beside it, and `2ae0099` a quarter faster.
But `cad0be8` itself ranges from 20,500 to 25,500 without those two, so this shows no cost, and no gain either.

## Time

One client on three idle nodes, release builds, taken in turn. Each figure is the median of 100 statements, in milliseconds, and there were three runs. The machine had only just become quiet, so
differences of under a millisecond mean little.

| | `cad0be8` | `99372e3` | why |
| --- | --- | --- | --- |
| a cached read | 0.08, 0.08, 0.10 | 0.15, 0.11, 0.09 | |
| an `INSERT` | 2.3, 1.5, 2.1 | 1.9, 2.2, 2.5 | |
| an `UPDATE` by key | 2.1, 2.0, 1.9 | 1.7, 2.7, 2.2 | |
| an `UPDATE` that searches an index | 2.4, 3.0, 2.2 | 2.3, 4.2, 3.6 | The sequencer [confirms its snapshot](bugs/p3-searching-writes-missed-rows.md). |
| `SELECT … FOR UPDATE` | 0.20, 0.24, 0.20 | 1.4, 1.5, 1.3 | The same. |
| a `REPEATABLE READ` transaction of one read, not `READ ONLY` | 0.17, 0.18, 0.21 | 1.5, 1.3, 1.2 | The same. |

A correlated `LIMIT 1` with no index and no `ORDER BY` [now reads its whole table](bugs/limit-in-a-subquery-is-run-again.md). In front of a PostgreSQL, a session that reads caches
[asks for its rights again](bugs/f13-revoked-role-went-on-reading.md) once a second.

## Behaviour and availability

- A `COPY` is [one write](bugs/t7-failed-copy-left-rows.md). A load of over 250,000 rows needs `SET tributary.copy_in_batches = on`.
- `BEGIN READ ONLY` is [no snapshot](bugs/t12-read-only-never-saw-a-commit.md) unless it asks for `REPEATABLE READ`, as in PostgreSQL.
- Open writers get `40001` after [a change of their table](bugs/t1-commit-across-a-migration.md), and `TRUNCATE` in a transaction locks it.
- A node that is cut off refuses searching writes and `FOR UPDATE`.
- After most of the sequencer's voters restart, writes across shards that were in flight [keep their locks](bugs/lost-decisions-of-the-sequencer.md) while one of their shards is missing.
- [Foreign keys](bugs/t8-foreign-keys-were-ignored.md) are checked: a child's insert usually spans two shards, a parent's delete searches for children, and adding a key locks both tables.
- `VACUUM` and an index's `CONCURRENTLY` [are refused in a transaction](bugs/z65-some-errors-were-missing.md), as in PostgreSQL.
- `synchronous_commit = local` [waits for the sequencer](bugs/x17-local-commits-were-known-only-to-their-shard.md), which is most of what it used to save.
- A node that writes have left behind [asks before each read](bugs/p5-a-failed-relay-hid-writes-below-it.md), and one that lags [slows all writes](bugs/x12-overload-made-results-stale.md).
  One that can hear but not be heard [holds its reads once](bugs/a-node-that-was-not-heard-refused-its-resident-keys.md), for about 1.4 s.
- A `COPY` in batches [is paced](bugs/k8-a-copy-emptied-the-caches.md). One large write [adds up to 12 MiB](bugs/k5-a-large-write-evicted-other-keys.md) to what every node is sent.
- A miss of a cache that sorts children by a column of their parents [reads more](bugs/k3-one-update-took-a-cache-away.md): about 2 s for a key with 30,000 parents, where it took under 0.1 s.
  A [sorted list](bugs/k20-herd-in-sorted-lists.md) misses twice on each node, and not once in the cluster.
- A refusal for overload waits until [the other nodes have been asked](bugs/a-key-was-refused-while-another-node-had-it.md) for the key.
- One part in 32 of `--cache-memory` is kept free for the keys of nodes that are away.
- Statements have [a budget of memory](bugs/s3-one-client-exhausted-memory.md), each and together. A drained node [works again](bugs/d11-drained-nodes-took-replicas-again.md) only with an empty directory.
- In front of a PostgreSQL, any node's failure [holds commits once](bugs/f9-a-stalled-node-kept-its-lease.md), for up to a second, and a time zone whose rules differ in any year
  [is relayed](bugs/a-cache-had-other-time-zone-rules-than-postgresql.md).
- In front of a PostgreSQL, caches are served through its outage [only while every node agrees](bugs/x40-caches-lacked-acknowledged-commits.md), so not beside a node that is down, nor after a slow restart.
  A commit that the outage catches is not acknowledged, nor is one through a cut-off node that [cannot ask PostgreSQL](bugs/x41-a-drained-node-went-on-acknowledging.md) whether it is a member.
  The first start after an upgrade [copies every table again](bugs/a-new-slot-overlooked-a-migration.md).
- A role that may only read [cannot import](bugs/import-by-a-reader-left-out-generated-columns.md) another role's table whose generated column uses a function, type or collation that is not built in.
- A node [reads its whole store](bugs/x90-up-beside-unread-damage.md) before it is `up`, and serves meanwhile. With 1.9 GB in memory that took 2.6 s, where it was 1 s. On a disk it takes longer.
- If most nodes' logs are [cut short, missing](bugs/z21-logs-that-all-fell-short-went-on.md) or older than their stores, the cluster stops until it is given `--accept-data-loss`, even if another node has everything.
- After an accepted loss, [all caches and indexes are built again](bugs/indexes-outlived-an-accepted-loss.md), and writes that need a `UNIQUE` get `40001` meanwhile. So it is [once after an upgrade](bugs/an-upgrade-kept-what-a-loss-had-left-wrong.md), when nodes also take no clients for up to ten seconds.
  While a `UNIQUE` is then not valid, [giving up a value scans the table](bugs/duplicated-value-was-freed.md). A node that was missing [stops if its log is the better](bugs/late-log-was-erased-after-a-loss.md), even by writes that were never acknowledged.
- Writes [wait for up to 3 s](bugs/hits-waited-beside-a-very-large-write.md) behind a very large one, and for up to 4 s for [a lagging node that goes deaf](bugs/x12-overload-made-results-stale.md).
  They take [one more round trip](bugs/p9-cutoffs-named-no-clock.md) just after the sequencer's election. One across shards [gets `40001` at once](bugs/z1-a-lost-shard-stopped-the-others.md) when one of them is lost.
- An index that lagged [takes twice the room](bugs/x50-a-lagging-index-took-its-caches-keys.md) while it is mended. Beside `--cache-memory`, a node may hold 32 MiB of
  [shared lookups](bugs/k20-herd-in-lists-that-cannot-be-split.md) and 128 MiB of [changes for a slow maintainer](bugs/k5-keys-left-a-starved-node.md).
- On an overloaded node, [clients that have just joined](bugs/x13-a-crash-churned-the-survivors.md) wait up to four times as long as they did, if they are the most. A busy worker keeps to its share of the cores:
  beside two programs that never sleep, a p99 rose from 1.4–3.2 ms to 4.7–5.3, and a fifth fewer costly statements finished.
- A read that [a rebuild overtakes](bugs/x55-reads-under-way-got-40001.md) is tried for two seconds before it gets `40001`.
- A new primary key or `UNIQUE` value [may take 256 KiB](bugs/x91-long-keys-stayed-in-memory.md), and a password [16 KiB](bugs/a-long-password-escaped-every-limit.md). Thousands of [signs in a row](bugs/a-run-of-symbols-held-the-scanner.md) are refused.
  So is a write or a lookup whose rows [take over a gigabyte once they are decoded](bugs/rows-grew-when-they-were-decoded.md).
- DDL and `COPY` [obey a `statement_timeout`](bugs/ddl-and-copy-ignored-the-timeout.md) that the client has set. A backup that cannot succeed [takes minutes to say so](bugs/backups-failed-in-storms.md).
- A `TRUNCATE` [first reads up to 32 MiB on each shard](bugs/x55-a-truncate-took-a-caches-keys.md), which takes no other write meanwhile.
- A read that is refused for overload [is so a round trip later](bugs/a-key-was-refused-while-another-node-had-it.md), once the other nodes have been asked for its key.
- Writes wait at most 4 s for [a node whose link is too narrow](bugs/a-narrow-link-stopped-all-writes.md), which then counts as cut off. A drained node [is retired 1.5 s later](bugs/a-short-cut-ended-a-drained-node.md).
- A leader whose followers are late [measures its link](bugs/a-narrow-link-stopped-all-writes.md#the-narrow-node-led), with up to 700 KB each way every 5 to 30 s, on a connection of its own. One that is found narrow stands for election 2 s later.
- In front of a PostgreSQL, the publication's comment holds [a roll of the nodes](bugs/x41-a-drained-node-went-on-acknowledging.md). Outages are served only if Tributary's role can write it, and
  a node that is cut off needs one more connection to acknowledge a commit. It acknowledges none if the comment is lost meanwhile. After an accepted loss [every table is copied again](bugs/a-loss-left-followed-copies-wrong.md).
- A shard's log [keeps its commit index](bugs/a-late-node-forgot-what-it-had-committed.md): a small record with most writes, and up to ten more syncs a second on each node.
  A write can wait behind one. These are mean times of an `INSERT` in the simulator, without and with those syncs, on three nodes whose writers never pause:

  | A sync takes | 1 writer, 1 shard | 1 writer, 6 shards | 20 writers, 1 shard | 20 writers, 6 shards |
  |---|---|---|---|---|
  | 1 ms | 10 → 10 ms | 10 → 10 ms | 15 → 15 ms | 15 → 15 ms |
  | 20 ms | 48 → 50 ms | 48 → 56 ms | 120 → 148 ms | 93 → 97 ms |
  | 100 ms | 210 → 302 ms | 210 → 302 ms | 599 → 600 ms | 462 → 461 ms |

  The p99 rose most for 20 writers on one shard at 20 ms, from 126 to 200 ms. For writers that pause for up to 300 ms, no mean rose by more than 6%.
- In front of a PostgreSQL, an `EXPLAIN` that PostgreSQL answers waits as a commit does. After PostgreSQL has run a query or a write, the session's next cached read or prepared `BEGIN` [has its prepared statements listed](bugs/x44-functions-that-act-unseen.md): about 3 µs each.
- A shard that has ever been resumed [may take 15 s longer](bugs/a-late-node-stopped-the-majority.md) to elect a replica that has just restarted, if no other can be elected and a voter has missed a resume or over 64 elections.
- A node that was missing while a loss was accepted [also stops for entries that were never acknowledged](bugs/late-log-was-erased-after-a-loss.md).
- Showing a view, or altering its table, [binds its text](bugs/stale-texts-were-still-dumped.md) to see if an earlier release left it stale. Reading `pg_depend` binds each view that has the word `with`.
- A `DROP` of a relation or a column binds the text of every view that has the word `with`, since [an unused `WITH` query](bugs/an-unused-with-query-held-nothing.md) is only there.
- The catalogs [bind a definition](bugs/z19-names-paths-and-last-values.md) to show it, if it has a `regclass` or like literal. `DROP TYPE` is refused for more of the uses that PostgreSQL counts.
- A query that is bound and left waiting [runs at once](bugs/z19-small-differences.md). With `FOR UPDATE` it [runs twice](bugs/z19-portals-that-ran-late.md). One that cannot run early gets `0A000` if its transaction writes to its table before `Execute`, and no cache serves it. No cache serves a query with `current_schema`.
- A statement of over 32 KiB [gets `40001` if parsing it outlasts its timeout](bugs/a-long-statement-waited-for-its-parser.md), even if it is DDL under the default one.
- A lone `ALTER TABLE` that changes a default and may check rows [holds up the table's writes](bugs/a-failed-alter-left-its-default-in-rows.md). An index that is unique [is not listed until it is built](bugs/a-failed-alter-was-seen-and-dumped.md).
- A migration that restarts a sequence [holds up others' `nextval` and `setval`](bugs/a-migrations-restart-repeated-numbers.md). One that makes a view [gets `40001`](bugs/a-migrations-view-read-another-table.md) if its names have come to mean something else.

## Formats

- The peers' protocol went from 4 to 9, so all nodes are stopped for the upgrade.
- Data directories went from format 3 to 8. The old ones open, and [cannot go back](bugs/older-version-opened-newer-logs.md). Backups went from format 3 to 4, and old ones restore.
- A store's directory has one more file, a twin of the log's end mark. `tributary restore` must be of the nodes' version.
- A session's token is eight digits longer. Earlier ones are still taken.
- Every node now keeps the catalog on its disk, with the roles' password verifiers.
- `--skip-entry` takes [the entry's checksum](bugs/b5-skip-entry-outlives-cluster.md) too.

## Since `bbb366f`

The lease, row locks, sequences, shares of memory and format 9 cost **about 10 MiB and half a percent of a core on each idle node**. At a fixed rate, reads and blind writes show no cost.
**Past saturation more reads were refused, and the cause is not known.** The main number itself has only one clean pair of runs, so neither a cost nor a gain is claimed for it.

The profile was stale, so both commits were built with `TRIBUTARY_PROFILE=off`, and these figures cannot be set beside those above. Each used its own generator. They took turns on an idle 32-core virtual machine,
`bbb366f` first, and these are all the runs, in order. The machine's host was not always idle: "waited" is how long its CPUs waited for the host in the whole turn, writes included.

### The main number

`tributary bench --generator-cores 14 --duration 20 --check-keys 3000`, with new data each time. A dash is a run that was stopped at 220 s, before it had checked its answers. That limit was too short.

| | `bbb366f` | `7aa1f399` |
| --- | --- | --- |
| waited, s | 0.6, 26, 147 | 0.3, 2.2, 158 |
| reads/s/core | 18,800, 4,064, – | 23,848, –, 644 |
| write p99, ms | 20.8, 25.1, – | 21.1, –, 8.3 |
| visible p99, ms | 21.2, 29.6, – | 21.5, –, 10.3 |
| hits, % | 87.1, 86.2, – | 87.2, –, 85.2 |
| peak MiB | 1,820, 1,743, – | 1,925, –, 1,753 |
| retries, stale or wrong answers | 0, 0, – | 0, –, 0 |

The stopped run of `7aa1f399` had failed at 105,528 requests a second and passed at 93,595, or about 15,400 reads for each core. That is below `bbb366f`'s clean run, and the host does not explain it.
The stopped run of `bbb366f` was still failing at 24,716.

### At a fixed rate, and past saturation

A search follows every stall of the host downwards, so the second comparison, on another such machine, did without one. Each commit loaded the seed 731904417 once, with `bench load --dir`, and restarted on it with
`--skip-load --generator-cores 14 --check-keys 300`, which checks less. No answer was stale or wrong.

| | `bbb366f` | `288d972e` |
| --- | --- | --- |
| waited, s (the first turns include the load) | 18, 0.5, 0.3 | 4.1, 1.7, 0.2 |
| **`--rate 100000 --warmup 14 --duration 10`** | | |
| the slowest query's p99, ms | 1.91, 1.81, 2.33 | 1.72, 1.83, 1.96 |
| server CPU for each read, less polling, µs | 44.9, 43.4, 48.5 | 42.9, 43.0, 45.8 |
| write p99, ms | 17.6, 17.4, 18.4 | 18.4, 18.1, 18.0 |
| visible p99, ms | 19.2, 17.0, 17.6 | 17.3, 19.1, 16.9 |
| hits, % | 87.1, 87.0, 87.0 | 87.1, 87.0, 87.1 |
| retries | 0, 0, 0 | 0, 0, 0 |
| peak MiB | 1,235, 1,324, 1,302 | 1,280, 1,354, 1,366 |
| **`--saturate --warmup 10 --duration 8`** | | |
| reads/s/core | 22,712, 31,567, 27,606 | 22,817, 24,091, 30,496 |
| retries | 0, 0, 5,557 | **45,707, 30,689**, 0 |
| hits, % | 87.1, 87.0, 86.5 | 82.7, 84.2, 86.6 |
| visible p99, ms | 34.6, 30.2, 33.0 | 60.6, 36.5, 33.4 |
| peak MiB | 1,348, 1,406, 1,420 | 1,461, 1,440, 1,473 |

At saturation the median is 13% lower, which is inside the range. The retries are not: in two runs they were 4.2% and 2.7% of reads. Hits fell by about as much, as they do when misses are refused for overload,
but the errors were not recorded, so a lapsed lease is not ruled out. Peak memory is 4% higher in both tests, and the visible p99 at saturation is just above the range.

### Blind writes

`tributary bench writes --scale 0.001 --generator-cores 14` ended each turn above, with `--duration 4` in the first comparison and 3 in the second. It times a lone insert, but no lone vote. No answer was wrong.

| | `bbb366f` | `7aa1f399` | `bbb366f`, again | `288d972e` |
| --- | --- | --- | --- | --- |
| a lone insert, p50 in ms | 1.81, 1.96, 1.92 | 1.83, 2.06, 2.26 | 1.89, 1.88, 2.07 | 1.92, 1.73, 1.71 |
| inserts/s, thousands | 47.2, 46.0, 46.1 | 48.1, 48.4, 34.9 | 40.5, 44.3, 42.6 | 46.7, 45.1, 46.7 |
| server CPU for each, µs | 80, 85, 83 | 77, 76, 121 | 119, 109, 107 | 90, 100, 100 |
| Zipf votes/s, thousands | 27.4, 27.2, 23.0 | 27.9, 27.4, 27.2 | 29.0, 27.5, 27.2 | 27.5, 27.5, 27.8 |
| server CPU for each, µs | 114, 125, 170 | 111, 123, 127 | 152, 116, 119 | 112, 121, 119 |
| uniform votes/s, thousands | 22.7, 21.4, 15.9 | 23.2, 22.4, 17.4 | 20.1, 23.8, 21.4 | 21.1, 22.4, 23.8 |
| server CPU for each, µs | 197, 211, 287 | 194, 202, 257 | 241, 195, 219 | 229, 208, 196 |
| three idle nodes, % of a core | 4.8, 4.0, 4.5 | 5.2, 6.5, 6.2 | 3.3, 5.3, 3.3 | 5.3, 7.0, 5.0 |
| three idle nodes, MiB | 273, 272, 268 | 299, 307, 297 | 268, 279, 273 | 298, 307, 299 |

A run on a busy machine had suggested that an insert's CPU rose from 79 to 101 µs. Here it rose only in the turn that waited 158 s, and `bbb366f` itself took from 80 to 119.
The lone insert was slower in one comparison and faster in the other.
