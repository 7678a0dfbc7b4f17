# Following the cost of a hit

One node went from 92,000 hits a second on one core to only 123,000 on two. All figures below are from a
shared virtual machine whose speed wandered by a third, so each is the median of four to six
alternating one-second runs, against a small C client with 48 connections for each core.

## 1. What the kernel allows

Three quarters of an unpipelined hit is the kernel. So the first thing built was a throwaway C server that does
nothing but receive and send, to compare ways of doing that. Thousands a second, on one core:

| | |
| --- | --- |
| epoll, `recv`, `send` | 192 |
| the same, with all the sends after all the receives | 186 |
| io_uring: multishot receive, `DEFER_TASKRUN`, batched sends | 212 |
| the same, with plain `send` | 213 |
| Tributary | 148 |

With an epoll for each thread, two cores did 400, which was the client's limit. Tributary did 282.

**io_uring was not taken.** It saves half a microsecond, which is 7% of a hit but about 1% of a read in
the standard run. Its fast mode ties a ring to one thread, so nobody could step in for a stuck worker,
and it would be a second path to keep right, since containers often forbid it.

## 2. A worker for each core

Tokio has one epoll for all its threads, and an idle thread steals half of another's queue. So a socket,
its buffers and its session kept changing cores.

- *A runtime for each core.* Little code, but a long statement, or a compaction on that core, stalls all
  of its connections. It was tried as the next option with helping switched off.
- *Tokio's workers, with a task and an epoll for each.* Reasoned: those tasks get stolen too.
- *Our own workers, on `async-task` and `mio`.* Chosen. A task has a home, and another worker does a round
  for that home only when it is 0.2 ms behind. Tokio keeps the timers, on one more thread.

Helping costs hits nothing that could be measured: 324 with it and 327 without. Without it, both runs of
the mixed load at 65,000/s on one node fell behind; with it, three of four kept up.

A miss or a write is woken several times, so woken tasks go before new requests, which then get at
least as much time. Against one line for all, this could not be told from the noise (a feed's p99 was 1.4
and 1.6 ms, against 2.0 and 11.7). It is kept on reasoning. The switches for both rivals are in `607f20a`, and
`85a40f7` removes them.

A polling worker that gives way to a compaction loses its core for 4 to 6 ms, while one that sleeps gets it
back at once. So after a long yield it stops polling for 50 ms.

The price: a node with few reads notices a stuck worker only when another wakes, which takes up to 20 ms,
or 200 ms after two quiet seconds. And a timer now wakes two threads.

## 3. Touching less memory

The profile of our own code was flat, except for lists.

- Each hit on a kept reply looked at all of its cells. Now one reader does for each epoch.
- Each connection had its own output buffer, which was cold by its next turn. A thread's connections now
  share a few, and an idle connection holds none.
- Sixteen pipelined lists took two sends.

That took pipelined lists on one core from 362 to 517. With the workers, on two cores:

| thousands a second | before | after |
| --- | --- | --- |
| a count | 254 | 300 |
| a count, 16 deep | 1,505 | 1,868 |
| 50 rows | 160 | 187 |
| 50 rows, 16 deep | 750 | 1,010 |

## Wrong guesses

- That replies which leave together, as Redis sends them, would wake their clients less often and so cost
  less. Pipelined counts gained 13%, but the other three cases lost 7 to 17%. This is `7cdc3ba`, which
  `2e6064b` removes.
- That tokio cost half of two cores' hits. That came from two runs a minute apart; alternating them
  showed a fifth.
- That an allocation and four pairs of atomic operations mattered to a count. Removing them gained 2%, and
  one core serves counts no faster than it did.

## What is left

A fifth of a hit's CPU, and a tenth of the standard run's, is the kernel interrupting the client's idle
core to wake it. That is paid only over loopback. Of a pipelined count's 0.85 µs, 0.43 is the kernel's.

For each CPU-second on one core, against Redis with the same client, we do 0.98 times as many counts and
0.95 times as many lists, or 1.00 and 1.14 pipelined. The aims were 1.1 and 1.5.

## One pass over a request

`Bind`, `Execute` and `Sync` are now answered together, with no portal, and a simple query that hits no longer goes through three nested futures (`wire/hit.rs`).
Input buffers are shared like the output's, which also saves an idle connection 8 KiB. We expected about 2 µs of a hit's 3.

Thousands of counts on one core, a second unless said, without a profile, in turn. These are all the runs.

| | before, `e8bc2aec` | after |
| --- | --- | --- |
| a C client, busy machine: simple queries | 232, 255, 222, 217, 182, 240 in 4 s | 319, 276, 350, 300, 294, 279 |
| prepared | 349, 342, 350, 310, 278, 310 in 4 s | 307, 304, 299, 360, 332, 368 |
| unnamed | 280, 316, 290, 323, 279, 276 in 4 s | 296, 261, 274, 292, 289, 286 |
| `pgbench`, alone on a machine whose host was crowded: simple | 48, 64, 72 | 71, 58, 77 |
| prepared | 49, 68, 74 | 76, 54, 86 |
| unnamed | 61, 76, 80 | 76, 54, 73 |

Simple queries gained a tenth to a quarter, and are now about as quick as prepared ones. **For prepared and unnamed statements no gain shows through the noise.**
Their profile has no peak: the time goes to a dozen first touches of the connection's memory after each system call.
