# Who waits for a write to be visible

A session must read its own writes. Either the acknowledgement waits until every node's caches show
the write, or it comes as soon as a majority holds the write, and the session's next read waits.
Both are built: the second is `SET synchronous_commit = local`, and `tributary bench --local-commit`
runs the benchmark that way.

Three nodes of two cores, scale 0.001, 30,000 requests a second, runs of 8 s in the order shown. The
machine had more than twice as many runnable threads as cores, so the tails are mostly its own.

| who waits | ack p50 | ack p99 | write-to-visible p50 | worst read p99 | server cores |
| --- | --- | --- | --- | --- | --- |
| the acknowledgement | 10.6 ms | 43 ms | 9.5 ms | 7.7 ms | 2.5 |
| the next read | 7.3 ms | 22 ms | 10.6 ms | 7.4 ms | 2.5 |
| the acknowledgement | 12.8 ms | 46 ms | 11.9 ms | 8.9 ms | 2.6 |
| the next read | 5.8 ms | 17 ms | 8.9 ms | 4.7 ms | 2.7 |

One more pair, at 60,000 a second and scale 0.002: an ack p99 of 132 ms against 78, and a read p99 of
21 ms against 43.

`local` about halves the acknowledgement, and saves no CPU: the epochs happen anyway. We expected it
to ruin the reads' p99, since 1.5% of requests are writes and each can hold up one read. At 30,000 a
second it did not. A connection there is idle for 25 ms between requests, and by then the epoch has
come. The busier pair points the expected way, but it is one pair.

**The acknowledgement waits, by default.** The measurements favour `local` for the writer and do not
separate the two for readers, so the reason is what an application sees. It usually writes on one
pooled connection and reads on another, or tells another process. With `local`, that read can miss
the write unless the application passes a token along. By default it almost never does. A session
that writes in bulk, or reads only through itself, should set `local`.

Since these runs, a `local` write also [waits until it is published](bugs/x17-local-commits-were-known-only-to-their-shard.md), so it saves less.
