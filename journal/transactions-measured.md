# Transactions on cores of their own

**Problem.** The [last figures](lines-of-prepares.md#measured) for transactions came from shared cores at a load of 60 to 135. Most aims seemed missed, and four shards seemed to have become slower within an hour.
The aims, at 64 clients, are half of PostgreSQL's rate for TPC-B and `pgbench -N`, and its whole rate for a hot counter. With four shards, TPC-B is to make three times what `8c35c5ac` did.

**Method.** `88f6aec4` with its profile, as three nodes of one core, and PostgreSQL 15 on the same three cores, in turn for 4 s each. Clients had three more cores. Nothing else ran on those six, but compilers filled the others and shared the disk.
Every run is here. No transaction of Tributary's was counted as failed, and all sums were right.

## With the data on the disk

| a second, and the ratio to PostgreSQL | one shard | four shards |
| --- | --- | --- |
| TPC-B | 2,322 (0.77), 2,395 (1.20) | 2,246 (0.89), 1,975 (0.76) |
| `pgbench -N` | 2,920 (0.57), 5,261 (0.73) | 5,395 (0.77), 4,629 (0.65) |
| a hot counter | 1,071 (1.95), 1,482 (2.08) | 1,202 (1.38), 1,132 (1.07) |

All three ratios hold. But a busy disk hurts PostgreSQL more, since it holds a hot row for a whole sync.

## With the data in memory, so that syncs are free

| | one shard | four shards |
| --- | --- | --- |
| TPC-B | 5,738 (1.03), 3,176 (0.63), 5,491 (0.87) | 3,658 (0.59), 2,017 (**0.35**), 3,386 (0.56) |
| `pgbench -N` | 6,842 (**0.43**), 8,309 (0.56), 8,350 (**0.46**) | 8,346 (0.59), 8,323 (**0.46**), 7,582 (**0.43**) |
| a hot counter | 3,656 (**0.82**), 3,073 (**0.79**), 3,149 (**0.99**)* | 1,659 (**0.53**)*, 1,914 (**0.65**), 1,414 (**0.44**) |

Bold misses its aim. The second run of each cell was being profiled.

\* Some clients of one of the two systems ended early. When that was provoked again, with the errors kept, two `pgbench`es had drawn the same keys, and it was PostgreSQL that said so.

**What stands in the way** is CPU, spread thin. `-N` takes 260 to 320 µs over three replicas, against PostgreSQL's 170 to 210 for one copy. The leader's core is 85% busy, and the others 65%.
The kernel is 40% of it, and no function of ours has over 2.5%. On four shards, each pass of the counter is a prepare on two of them: 13 messages, 2.3 syncs and 1.1 to 1.6 ms of CPU, with over a quarter of the time idle.

## Against `8c35c5ac`

TPC-B on four shards, on the disk, with builds that have no profile. The disk was nearly full, and both were slower than usual.

| a second | µs of CPU | messages | syncs |
| --- | --- | --- | --- |
| `8c35c5ac`: 521, 553, 406, 386 | 5,000 to 7,400 | 28 to 31 | 3.8 to 4.2 |
| now: 974, 878 | 3,100 to 3,400 | 10 | 0.9 to 1.0 |

That is twice, and **the aim of three times is missed** in the only runs that were made in turn.

**No loss was found.** The fall from 1,479–2,249 to 866–1,012 lies within what the machine does to one program: one build made 1,975 and 3,658 within half an hour, on the disk and in memory, and `8c35c5ac` varied by 43% on the disk alone. The three changes that were suspected were not timed one by one.

## `huddle`

Six cores, 15 s of warming and 8 s measured, once each.

| | pages a second | cores busy | against PostgreSQL |
| --- | --- | --- | --- |
| PostgreSQL | 16,532 | 5.2 | |
| Tributary, 384 connections | 21,397 | 5.2 | 1.29 |
| with 1,152 | 26,154 | 5.5 | 1.58 |

The aim is 2. *Wrong guess:* that waiting for writes is what it lacks. Three times the connections hide that wait, and gain 22%. A page then still takes 210 µs of CPU, and twice PostgreSQL's rate allows 180 with no idle time at all.
Workers are 84% of the servers' time, applying 10% and the log 3%. Of the workers' time the kernel is 27%. Allocating and copying, circuits, expressions and JSON follow, and the largest function has 4%.

## Next

1. Time both builds with a profile, in turn, on a quiet disk.
2. Send fewer messages for each commit: let a release ride with it.
3. For `huddle`, build `jsonb` in its normal form at once. It is now written, parsed and written again.
