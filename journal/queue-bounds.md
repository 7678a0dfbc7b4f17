# A bound for every queue

[Overload](overload.md) of reads is met by admission. This is about the rest, all of it reasoned. [The bounds](../docs/failures.md#overload)
are listed for operators.

A connection has one write in flight and batches grow with the queue, so too many writers mostly slow each
other. The limit of 16,384 for each shard was above the limit on connections, and could not be reached. A queue
that has stood for 1.5 s now refuses newcomers, who would otherwise have waited five seconds to be told.

Going through every queue found three things without a bound for the whole node: open transactions, large
commits, and large results that a client does not take. Each has one now, from which small ones are exempt. The
replica's three unbounded channels carry only the results of work that is bounded.

## The bounds

Hits come first. Fills and uncached reads share their threads, but after 2 ms of such work everything
else that is ready gets a turn. If a queue of them stands for a hundred turns, the node is overloaded:
they then go behind their thread's clients, and get what time is left, but about half of it at least. Whatever has waited
for half a second gets `40001`. So do a few after 20 ms, unless their keys are much in demand. Only such keys may displace resident ones meanwhile.
That ends with the queue. `tributary_shed_reads_total` counts these refusals. Keeping results current is never refused. Nor is a resident key: if it has to catch up, or be filled
for a snapshot, that goes before all misses. If the node that holds it is slow to answer, it is given another second, and every other node is asked for a copy, before the read is refused. A list is resident if each of its parts is on some node. A
lookup for another node's fill is never refused early, since that would waste the rest of the fill.

If a shard cannot keep up with a node's writes, and 64 are queued there, those that have waited for 400 ms get `40001`. A commit or a `COPY` is not refused for that.
New clients log in and prepare their statements one at a time, behind the others' requests.

| what can pile up | bound | past it |
| --- | --- | --- |
| Connections to a node, each running one statement | 10,000 | `53300` |
| Replies to a client that does not read | 64 KiB and one result | Nothing more is read from it. |
| Unsent results and cursors over 1 MiB | 1 GiB | `40001`; a client that takes none for a minute is disconnected |
| Fills under way on a node | 512 | `40001` |
| Of those, fills that make ten or more calls to other nodes | 16 for each thread | Wait for up to 500 ms, then `40001`. |
| Fills of keys that are resident, but not at their reader's epoch | as many again | They wait. |
| Answers that are held for half a second for the rest of a herd | a sixteenth of `--cache-memory` | Not held. |
| Lookups that are held for up to a second, for other lists that have the same element | 32 MiB, and the last two batches | The oldest are dropped. |
| Fills waiting to become resident | a quarter of `--cache-memory` | Answered, and not kept. |
| [Statements' memory, and what connections keep](../docs/limits.md) | 2 GiB | `40001` |
| Uncached statements' rows | 1 GiB | `40001` |
| The rows of large fills | 1 GiB | `40001` |
| [Long evaluations](../docs/limits.md) at once, of up to 256 MiB each | twice `--threads`, and a few more | `40001` |
| Open transactions and commits over 256 KiB | 1 GiB | `40001` |
| A node's writes to one shard | 16,384, or 64 that have stood for 1.5 s | `40001` |
| Calls at a shard's leader | 4,096 unread and 8,192 under way | Tried again for 2 s, then `40001`. |
| Other nodes' lookups | 2,048 | Another replica is asked, then `40001`. |
| Bytes queued for one peer | 64 MiB | Dropped, as by a network. |
| Time that writes wait for many or costly results that were read in the last second | 600 ms at once, 2 s in a burst, then 2% of the time | Those results' readers wait for them instead, for up to 500 ms. |
| Changes that a resident result has yet to take | 64, or up to 4,096 while they cost less than a fill | It catches up or is evicted, and is never served stale. |
| A shard's change log | 2 GiB | Indexes that lag are rebuilt. Resident keys stay. |

Short of those bounds, more writes than the cluster can take make each wait longer, since batches grow
and a connection has one write in flight. No write is acknowledged before it is published. Writes go at the pace of the slowest node that holds a lease. A pipeline lets other connections go first after every 16 statements.
