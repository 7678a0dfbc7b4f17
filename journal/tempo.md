# The tick is as short as spare CPU allows

[The tick](tick.md) saves CPU by making writes wait, and it did so even on idle nodes. The root now chooses its period ten times a second, from every node's reads, writes
and idle time (`epoch/src/relay/tempo.rs`). `df0d0a84` is the last commit with a fixed one.

## How we knew

- In [a new application](../crates/bench/apps/lectern.sql), at 300 writes a second, a write took 10 ms at p50. In `bbb366f` it took 1.3. In `huddle` it was 10 against 3.
- 768 connections made 48,000 votes a second on one thread with 1.7 of 6 cores busy. That is exactly one for each connection in two ticks.

## Options

These are statements or transactions a second from `pgbench`, on three two-core nodes. Each is **one run of one or two seconds**, so differences under a fifth are noise.
The mix is four cached counts to one insert. A transaction has an update and an insert, usually on two shards.

| | mix, 6 clients | 48 | 384 | inserts, 768 | transactions, 48 |
| --- | --- | --- | --- | --- | --- |
| *with a profile:* `bbb366f` | 3,900 | 24,100 | 131,000 | 47,800 | 5,100 |
| a fixed 8 ms | 3,600 | 29,500 | 170,000 | 47,900 | 3,900 |
| a fixed 3 ms | 4,500 | 68,800 | 233,000 | 76,200 | 6,300 |
| no tick | 13,600 | 86,000 | 206,000* | 64,800* | 6,500 |
| *with none:* a fixed 8 ms | 3,400 | 29,600 | 145,000 | 47,600 | 3,400 |
| **the tempo** | **12,300** | **66,900** | **182,000** | **58,400** | **5,200** |
| twice as keen | 12,500 | 69,600 | 180,000 | 49,900 | 4,100 |
| with ticks of 2 ms before there are none | 5,600 | 60,000 | 201,000 | 55,800 | 4,200 |

\* Some client ended on an error, whose text was not kept. `pgbench` does not retry. It did not recur in six more runs of the inserts.

No fixed period is best everywhere, and a short one would take CPU from a node that is full of reads. Two other signals were reasoned away:

- *Try a shorter period, and keep it if more writes come.* The trials would fall on the tail of a full node's reads.
- *Shorten it for sessions that mostly wait for writes.* That does nothing for a lightly loaded site, and a pool that reuses its newest connection looks like such a session.

**The price** is CPU that was idle: the six clients above took 2.7 cores in place of 0.8. A node sees only its own process, so one that shares its cores overrates its spare time until it is 10 ms late.
Trees with relays keep the full period. Saturated nodes gain nothing.

## Against `bbb366f`

The aims were twice its pages, three times its votes for each core, and 100,000 votes a second on one thread. **All three are missed.**

Two clusters of three one-core nodes ran side by side, once, for 3 s, on a busy machine. The applications had scale 0.3. **`bbb366f` had a profile and link-time optimization, and the tempo's build had neither.**

| a second | `bbb366f` | the tempo |
| --- | --- | --- |
| pages of `bazaar`, `docket` | 14,300, 9,300 | 9,000, 7,400 |
| pages of `huddle`, `lectern` | 8,600, 10,200 | 6,200, 8,200 |
| inserts | 26,000 | 30,800 |
| votes: Zipf, uniform | 14,100, 13,400 | 17,700, 15,300 |
| votes on one thread | 12,800 | 30,100 |

`bbb366f`'s votes were probably disturbed: it made 20,100 Zipf votes [earlier](write-cost.md#a-whole-write-after-the-tick).

Beside a like build with a fixed tick, the tempo took a chat message's p50 from 10.8 to 2.4 ms at 600 pages a second. `bazaar` made 9,500 pages against 9,200.
`huddle` was disturbed in both of its runs: 2,400 against 1,100, and 3,000 against 2,200. With 1,536 connections, Zipf votes were 27,700 (while profiled) and 28,600 against 34,900 and 27,600,
and those on one thread 62,800 and 54,100 against 49,200 and 49,900. Quillhouse near its limit had the same idle time and median acknowledgement, a read p99 of 4.2 ms against 4.4,
and an acknowledgement's p99 of 27 against 21, in one run.

## What is left

On three one-core nodes, before the tempo, one run each, both builds with a profile:

| a second | `bbb366f` | `c0c38723` | where the time goes |
| --- | --- | --- | --- |
| `lectern`'s pages | 13,000 | 16,400 | flat: direct fills 19%, applying 13%, saving and compaction 10% |
| the same, if 6% of pages update by columns that have no index here | 2,200 | 2,200 | not profiled. PostgreSQL, with its index, made 8,100 |
| `huddle`'s pages | 11,400 | 10,600 | evaluating takes 10%, much of it to build `jsonb` and parse it again |
| cached reads: prepared, unnamed, simple | 356,000, 353,000, 285,000 | 372,000, 337,000, 308,000 | the kernel |
| pipelines of eight of those | 181,000 | 179,000 | |
| uncached reads by primary key | 138,000 | 132,000 | planning each call, 10% |
| the same as simple queries | 40,300 | 38,400 | parsing and binding, 51%: only writes and cached reads use a template |
| transactions, from 384 clients | 6,500 | 5,700 | 500 µs each: applying 28%, drafting 15% |
| pipelines of four skewed inserts | 690 | 870 | not CPU: they span shards, and meet at hot keys |

*Wrong guess:* that a vote had one large cost left. Applying it on three replicas is 40%, of which a third is point reads of the store, and no other part has over 7%.
