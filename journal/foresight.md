# Serving only what is expected to pay

**The problem.** [The one account](balance.md) had three holes. [Warming](tripwires.md#what-is-left) started again and again, so the median app saved 88% in one run and 53% in the next.
A rest always ended in a trial, which an app that loses paid for every minute or so. And questions were charged only to the next hit, so a session that never had one was asked for ever.

**How we knew.** The nodes' counters were printed after each pass of the recorded apps. Then 25 small `pgbench` scripts were written to be hard on a cache, and PostgreSQL's log was searched for statements of ours once each had settled.

## Warming

Spirit was sent back to warming three times, and Prisma, Gitea and Redmine once or twice. Each time, a few dozen hits lost the tenth of a second that growing caches may lose:

- Hits still [waited](holds.md), since the scales had yet to hear of any. In one pass, 133 hits were charged 161 ms for that.
- Each session was vetted, and the fills that had been put off began, which counted as growth.

So the follower now tips the scales as it ends a warming or a rest, and ignores the traffic that nodes tell of from before. And caches that have been warmed may lose the whole stake.

**The end no longer waits for growth to stop.** A large app has a long tail of rare shapes, and Redmine's caches grew for 17 s, though it would have gained after 8. While warming, a node knows which reads would have hit.
The balance is now kept as if they had (`follow/src/freshness/balance.rs`), and serving begins once that has made good the loss. Such a read is also credited to its kept shape, which otherwise rested after 100 fills.

A hold is priced at a fixed 0.4 ms there, which is what Redmine's were charged on quiet cores (0.3 to 0.5). The last real ones are no guide, since they were made beside the first copies.

| Redmine, in passes of about 4 s | before | after |
| --- | --- | --- |
| first served for good in pass | 4 | 2 |
| PostgreSQL's CPU saved, and the wait over straight | 41%, 1.24 | 65%, 0.89 |

Those are single runs, and the second has [lingering](lingering.md) too. The three changes were not timed apart.

## Rests

The same reckoning runs during a rest. If serving would still have lost, there is no trial until ten minutes are up. A rest fills nothing, so a shape that has ever been kept is taken to hit, and such an app gets its trials as before.

**Rejected: skipping the first stake too,** when a warming has shown that serving would lose. It would spare such an app one spell of about three slow seconds.
But a pause in growth, as during a long copy, looks the same, and no caches are made during a rest.

## Questions in vain

| script | statements of ours | why |
| --- | --- | --- |
| each key is read twice, and never again | a recheck for each page, which made PostgreSQL's CPU seven times that straight | The session was asked first, and only then was the shape found to be resting. |
| 20,000 keys, evenly | one for seven reads in ten | the same |
| a transaction that begins with `set_config` | one in a savepoint for each | It might have changed which shape the statement has. |

The first two now look at the shape first. But the same follows from any reason that shows only after the question: a role that may not read the table, an unusual setting, a temporary schema, a batch that also has an uncached query.
So after 32 reads in a row that were relayed after a question, a session is asked for one cheap read in 61 (`gateway/src/relay/local/thrift.rs`). A hit, a study, a fill or a new catalog ends that.
Every question is thus charged to a hit, limited with its shape, or rare.

| option | why not |
| --- | --- |
| Charge each question to the balance at once. | One session with odd settings would put everybody's caches to rest, and it would not stop the questions for caches that were asked for. |
| Count for each shape. | A role that may not read it would keep it from those that may. |

## A cheaper recheck: measured, and not built

Rechecks are a quarter of what Spirit and Prisma still cost PostgreSQL. On a backend that had slept for 2 ms, one took 280 µs more than `SELECT 1`, or 425 with the list of statements.
As plain columns it took 230 and 330, and prepared 75 and 120. Only the last would matter, and no way was found to tell our prepared statement from one that a function has put in its place.

## What is left

- **An app that loses still loses its stake once:** about three seconds in which cheap pages wait up to seven times as long.
- **The account is of PostgreSQL's CPU.** Waits that many sessions share count once, so a busy app can be served although its pages wait longer.
- **DDL through a node costs a probe,** even during a rest. A script that makes and drops a temporary table on each page cost PostgreSQL ten times what it did straight. While hits wait, that hold could go,
  but a migration counts on it for the list of routines that alter tables.
- **A backfill that begins during a hiccup still takes every cache away.** A table is [detached](tripwires.md#a-backfill) only while the stream is current. With the sender paused for 1.5 s at the start, 7 and 8% of another table's reads
  were served, and the caches were back after 40 s. [A patch](late-stream.patch) also detaches when the log outgrows a late stream. On a test build they were then back after 15 s, but the share stayed at 8 and 9%, so it was not taken.
  Next, see whether the sender itself can regain ground at 200,000 rows a second.
- **Transactions of cheap reads are only relayed.** Each table's first read needs a round trip for its lock and a check of the catalogs, together about 0.5 ms.
- **A hit among 400 clients** cost PostgreSQL 39 µs, where its query costs 293, and the aim is a tenth. Probably that is each second's vetting, on a backend that has had none. Renew it on a session that has.
- **A copy still starts again after a restart,** and hits have no one-pass path. [The earlier steps](tripwires.md#what-is-left) hold.
- **Following costs 8 to 10% of a core beside 1,000 commits a second,** even with nothing cached. No account switches that off.
