# Staying awake between a session's statements

**The problem.** An app of cheap statements that no cache can serve paid dearly for the hop alone. SQLAlchemy's recorded pages waited 1.9 times as long as straight, and cost PostgreSQL 16 to 22% more,
while PostgreSQL's log had only the app's own statements. One reader made 65% of PgBouncer's rate.

**How we knew.** In a profile of three nodes that only relayed Gitea's pages, 35% was going to sleep and waking, and no function of ours had over 1.2%. A statement wakes a node twice.
Whoever sends to a sleeping thread pays for waking it, so on one machine the hop also showed in PostgreSQL's CPU. [Busy workers poll](polling.md), but only above 3,000 cached reads a second each, and relayed statements never counted.

## The choice

A relayed session remembers whether each of its last three waits for PostgreSQL took under 250 µs, and the same for its client (`gateway/src/relay/sockets.rs`).
If one did, its thread looks for work for that long before it sleeps (`workers::linger`). It gives way as any poller does, and `--no-polling` turns it off.

| option | why not |
| --- | --- |
| Count relayed statements towards polling. | One client over three nodes sends each 1,250 a second. A threshold so low would keep every core of a lightly used node busy. |
| Linger after every statement. | Beside a distant PostgreSQL or a slow client, all of that is wasted. |
| A loop over bytes, as PgBouncer has. | The relay's own code is a fifth of the hop. |
| Linger for barriers too. | One takes about a millisecond, of which two wakings are a tenth. |

**What it costs** is at most 250 µs of a node's CPU for each wait, which `tributary_polling_seconds` counts. An idle session costs nothing. It gains nothing where both round trips are longer than that, and no other length was tried.

## What it gave

One build with no profile, with it off and then on, alone on eight cores with the data in memory. These are single runs.

| over straight | off | on | PgBouncer |
| --- | --- | --- | --- |
| SQLAlchemy's pages, with a core for each node: wait, and PostgreSQL's CPU | 1.88, 1.16 | 1.17, 0.82 | 1.50, 1.06 |
| the same with nothing pinned | 1.95, 1.19 | 1.30, 0.94 | |
| four cheap reads by one client: the same two | 1.91, 1.29 | 0.83, 0.63 | 2.20, 1.38 |
| by eight clients | 1.22, 0.99 | 1.13, 1.00 | 1.46, 1.01 |

**A figure under 1 is no saving by a cache.** PostgreSQL runs the same statements, and is only spared waking its client, which on this virtual machine is a large part of a cheap one.
On a machine of its own it would be neither charged nor spared that, and only the wait would change.

With [the changes to warming](foresight.md#warming) too, one run of all six recorded apps, with nothing pinned, had no wrong answer:

| | Lobsters | Gitea | Prisma | Spirit | Redmine | SQLAlchemy |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL's CPU saved, without following | 99% | 96% | 91% | 90% | 58% | 10% |
| the wait, over straight | 0.22 | 0.27 | 0.37 | 0.18 | 1.15 | 1.28 |
| following's share of a core | 17% | 16% | 34% | 23% | 30% | 8% |

The release build, `e71f4a25`, ran once in the same way, beside other clusters on other cores. It had no wrong answer either:

| | Lobsters | Gitea | Prisma | Spirit | Redmine | SQLAlchemy |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL's CPU saved, without following | 100% | 97% | 87% | 89% | 63% | −2% |
| the wait, over straight | 0.19 | 0.26 | 0.53 | 0.18 | 0.86 | 1.34 |
| following's share of a core | 12% | 16% | 35% | 26% | 29% | 10% |

## A node that seemed short of cores

In one run of Django's and SQLAlchemy's pages, every relayed result was held for over 20 s, and PostgreSQL used two to six times its straight CPU. In another script results were held while hits waited, as only a node without a lease does.
*Reasoned:* a thread that has given way is still ready to run, so the kernel counts the client's turn as waiting, and only the busy node has that. It would then be [found slow](one-judge.md), and stand aside for up to 30 s.
So the time that a lingering thread lends is now left out of the shortage (`host/src/shortage.rs`).

Before that change, one more run lost the lease with lingering, and one with `--no-polling` did not. SQLAlchemy's pages took up to 18 ms against 3.7. With it, `f1090a84` took 2.9 and 3.3 ms in two passes, against 1.8 and 1.7 straight, beside compilers on other cores. So the collapse did not come back, though the lease was not watched.
Those pages still cost PostgreSQL 13 and 41% more than straight, so the saving above does not hold for every driver of the same pages.
