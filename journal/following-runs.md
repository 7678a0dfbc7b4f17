# Runs in front of a PostgreSQL

## How fast it is

These are single runs on seven cores of a busy virtual machine, with PostgreSQL 15 and all data on a memory file system, which lets PostgreSQL commit faster than
a disk would. [`scripts/follow-bench`](../scripts/follow-bench) gave each of three nodes one core, and four to PostgreSQL and `pgbench` together. Each row ran for ten seconds,
beside 5,000 cached reads a second.

| | aim | measured |
| --- | --- | --- |
| What relaying adds to a read of 0.11 ms | under 0.2 ms | 0.14 ms |
| TPC-B, as fast as PostgreSQL goes | keep up | It did, at 3,800 transactions a second. The lag stayed under 0.21 s. |
| From sending a write until every node shows it, at half of that | p99 under 50 ms | 7 ms, and at p99 24 |
| Single-row inserts from 64 clients, as fast as PostgreSQL goes | keep up | It did, at 34,000 a second, with a lag under 0.35 s. Another run reached 40,000, and 0.45 s. |
| The same, at half of that | p99 under 50 ms | 16 ms, and at p99 30. At 24,000 a second it was 18 and 39. |
| Single-row commits from a loop inside PostgreSQL | keep up | **Missed:** at 67,000 a second the lag grew to 3.6 s in eight, so reads went to PostgreSQL. Two nodes' cores were full, and PostgreSQL's sender never slept. |
| Quillhouse, saturated (`tributary bench --follow`, scale 0.001, three cores) | 80% of own tables | 79,900 reads a second against 61,300, with none wrong or stale. The generator was over 90% busy in both. |

Quillhouse is faster here probably because PostgreSQL does its writes, on two more cores, and the nodes get them in batches.

**Use few shards.** Every batch is a transaction across all of them. `cluster up --follow` makes one for every three nodes, and `tributary init --shards` can do the same.
With twelve on three nodes, inserts at half the full rate took 37 ms to show, and 71 at p99.

These are median milliseconds from a later run, in which three nodes, PostgreSQL and the clients shared three cores. A hit took 0.17, and PostgreSQL alone took 0.3 for a read or a write.

| updates a second to one cached table | cached read after an uncached one, of another table | of that table | a write through a node | share of a PostgreSQL core for following |
| --- | --- | --- | --- | --- |
| none | 0.1 | 0.1 | 2.3, or 1.2 to a table with no cache | 0% |
| 1,000 | 0.8 | 2.3 | 2.6 | 16% |
| 10,000 | 2.3 | 13 | 9 | 37% |

So if a page reads a busy table, cache all of its queries or turn `monotonic_reads` off. A page that alternates pays each time.

## A real app

[django-machina](../examples/machina/measure.py) 1.3.1, unmodified, with 400,000 posts in 40,000 topics and no other load. All 26 suggested caches
were pasted in. This was measured on an earlier build, whose relaying did a little less. Each figure is for 60 warm requests: the median milliseconds for a page, and PostgreSQL's CPU milliseconds for one.

| page | PostgreSQL alone | relayed, with no caches | with caches |
| --- | --- | --- | --- |
| the index | 31, 5.7 | 52, 7.9 | 31, 0.8 |
| a forum | 72, 10.9 | 78, 10.8 | 58, 1.9 |
| a topic | 45, 7.3 | 47, 7.5 | 51, 5.3 |
| a member | 46, 7.4 | 53, 7.8 | 40, 0.7 |

Every page was the same, byte for byte, apart from a tag that holds the time of day. PostgreSQL's work fell by 83 to 91% on three pages. They got
little faster, since most of their time is Python's, and those times vary by tens of percent between runs. A topic's page got slower: it counts each
view with a write, whose reply waits for the caches.
