# Handing a hot row on

**Problem.** A row passed from one transaction to the next only after the first's entry was synced, an epoch showed it, and that had settled. That is about 300 times a second, where PostgreSQL makes 1,400.
And every write in a transaction waited for the epoch that it had read at to settle, while it held its locks.

## What the next holder works from

| option | |
| --- | --- |
| Release the locks when the commit is proposed. The next holder commits its expression, and never learns the row. | A spike of this gave 2 to 3.7 times the hot counter. But an overflow or a `CHECK` fails only at `COMMIT`, a filter cannot be judged, and nothing in the log notices if the order goes wrong. |
| **The leader hands on the new row, from the commit's swap** | Chosen. The next statement is exact, and its own op is again a swap, so the log refuses it if the row was never stored. |

So the locks are not released at all. The committer keeps them until it knows its outcome, and only a waiter that *takes over* passes it: an `UPDATE` by key, under `READ COMMITTED`, that changes no key and shows only a count.

| trap | what prevents it | planted bug |
| --- | --- | --- |
| A later read shows the row without the rest of its commit. | Any other statement first catches up: it waits for the earlier holders to go, and checks that the row was stored. | `handed-row-shown` |
| The commit also deletes the row, or may fail on a guard. | Only a commit that nothing but a fault can fail hands on, and only rows that it does nothing else to. A `CHECK` or an overflow is judged on the real row. | `only-swaps-screened` |
| The commit meets a prepare, is proposed again, and is overtaken. | It hands nothing on while an earlier prepare has one of its hashes. | `handed-on-past-prepare` |
| A new leader is sent two claims for the row. | Each holder has a rank, and its write is held while a lower one is left, or may yet be claimed. | `ranks-not-claimed` |

The stories are in `crates/sim/tests/sim/handovers.rs`. Because of the swap, the last three bugs show as a needless `40001` or a wrong count, and never as a lost update.

The last story found a real bug. The later holder claimed first, saw no rival yet, and committed. A graceful hand-over under load had shown neither that nor the planted bug: it takes a commit that no follower gets, and a slow link for its node.

## Not waiting to settle

An `INSERT`, or such an `UPDATE`, first looks at the settled epoch. If its count is the same there, the answer tells nothing that another node could take back, and goes out at once. In every other case the statement runs again in the ordinary way.

Three smaller things go with it. A statement by key is not planned. Its table's lock is tried in the same call as its row's. And the commit of a transaction that has taken over does not wait in its node's outbox for the tick.

## Measured

Three nodes of one core with one shard, 64 clients on a fourth core, and PostgreSQL 15 on the same three cores in turn. The machine was overloaded by other work.

| a second | before | handing on | PostgreSQL |
| --- | --- | --- | --- |
| hot counter | 227, 373, 318 | 1,134, 1,096 | 1,298 to 1,442 |
| TPC-B | 647, 754, 725 | 1,170, 1,851 | 3,865 to 4,280 |
| `pgbench -N` | 1,807, 3,091, 2,894 | 2,375, 2,603 | 8,737 to 13,198 |

The aims were PostgreSQL's rate for the counter and half of it for the others, and **all three were missed:** the ratios are 0.78, 0.30 to 0.44, and 0.24. The two columns were not run in turn.
The figures are from before a table's lock went with its row's, which halves TPC-B's calls for locks from eight, unless a row is busy. That has not been timed.

What is left is CPU: 1,300 µs for a TPC-B transaction against PostgreSQL's 650. The profile is flat. A third is the kernel, 5% is copying, which we take to be large futures, and the locks' two ends are 4% by their own functions.
The leader's worker takes twice the time of the least busy one.

In the history check with one shard, single nodes took over up to 500 rows in a run.

## Afterwards

A `SELECT` by key is no longer planned. An `UPDATE` by a unique value goes the way of one by key. A row with no key needs no lock, and is drawn on a shard that its transaction has.

Two things were looked at and left:

- **A shorter tick.** With 8, 5, 4, 3 and 0 ms, one shard's rates did not rise, and the last two were worse. The leader's core is full: sockets to clients 16%, peers 12%, the log 16%, applying 10%, statements 25% and locks 6%.
- **Handing a row on at a prepare.** With four shards TPC-B makes 500 a second, because a branch is held for about 18 ms. But a prepare can still be refused by an older one, and retried behind its heir, so it is not sure as a plain write is. Outcomes that ride on later entries would help only a lone client.

## Next

1. Commits across shards have since learned [to hand on too](lines-of-prepares.md).
2. A `Release` still follows every commit.
3. An insert that draws from a sequence, or has a unique column, still locks its table in a call of its own.
