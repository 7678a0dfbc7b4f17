# Peers go first, and a read that waits is parsed once

**The problem.** On [40 servers](fourth-large-run.md) a peer's lookup took 58 ms for a round trip of 2, and futures, timers, copying and the protocol were a third of a read's CPU.

All figures here are from builds without a profile or link-time optimization, on four cores of a machine that was compiling. A read's cost wandered by a third between runs.
So *ours* is also given beside the kernel's `recv` and `send` in the same profile.

## Who goes first on a worker

Peers' tasks already went before new requests. But they shared one line with every client that had been woken, and a round ran only what was queued at its start. So each step of a call took a round:
reading it, its task, waking the writer, and the writer's yield, which took two. A client that a timer woke went to the back, as if it were a new request.

A round now does the node's own tasks first, with those that they wake. Clients' work in progress and their requests then get 0.2 ms each. A link's writer yields only if it has not just waited.

One node of two is saturated by 2,048 connections of hits. These are the mean times of a client of the *other* node, in two runs each, in turn:

| ms | both idle | before | after |
| --- | --- | --- | --- |
| a read of both nodes' rows | 0.3 to 0.4 | 2.22, 2.19 | 0.84, 0.91 |
| a write | 5 to 8 | 5.9, 6.4 | 3.6, 4.2 |
| the saturated node's hits, thousands a second | | 75, 93 | 72, 85 |

That node answered 2.5 times as many of the other's reads, which may be all of its loss.
On 40 servers, together with [lines](lines.md) and the end of peers' turnstile, a peer's message then lay 0.2 to 0.6 ms in its socket, and a lookup took 4.5 to 6 ms at any load.

A large cluster's control plane has [its own thread and connections](../crates/host/src/apart.rs). Its gain was not measured alone.

### How soon a woken thread gets a core

A small C program has a worker and three light threads on one core of Linux 7.3. This is the time from waking one until it has done its work, which takes 67 µs on average. One run each.

| µs, mean and p99 | the worker polls | it is busy |
| --- | --- | --- |
| as it was | 102, 445 | 351, 3,764 |
| a turn of 0.1 ms | 103, 452 | 160, 1,503 |
| **and a niceness of -10** | 97, 487 | 108, 567 |
| real time (`SCHED_FIFO`) | 90, 431 | 101, 436 |
| instead, a turn of 20 ms for the worker | 103, 526 | 373, 4,990 |
| a turn of 0.1 ms, and a worker of niceness 5 | 93, 461 | 139, 1,150 |

Real time was not taken, since a thread with much to do would then stop a worker. A nicer worker would lose to compactions and to other programs.

*A wrong guess:* that polling workers made each hop of the control plane take 5.5 ms on 40 servers, where the network was set to 2. A bare handshake between those machines' kernels took 4.3 to 5.2 ms on average in the same run.

## A miss or a held read

Such a read was taken back, parsed again into a portal, and run through six nested futures, three of which had a timer. Each held one also parsed `tributary.max_staleness` from its text.
It now goes on from where the hit left off (`Reader::attempt` and `finish`), which the general way calls too. A guard takes its timer only once its work is pending.

This is [the rig for one of forty](../crates/bench/FORTY.md), with one thread and 2,048 connections, saturated. A third of the reads were held. The change above is in the second build too.

| two runs each, in turn | µs for a read | refused | gateway and workers, in the second run | for each µs of `recv` and `send` |
| --- | --- | --- | --- | --- |
| before | 75, 67 | 5.7%, 4.0% | 16 µs | 1.1 |
| after | 41, 50 | 0.7%, 0.8% | 8 to 10 µs | 0.7 to 0.8 |

The kernel's own cost fell by a quarter between those two profiles, so much of the first column is the machine's. **About 4 to 5 µs in 65 are ours.**

**Pure hits gained nothing,** although they no longer pass a `select!` of five. These are µs outside the kernel, which took 7 to 10, with one thread, 2,048 connections and a C client:

| two runs each | before | after |
| --- | --- | --- |
| prepared | 2.5, 2.3 | 2.4, 2.4 |
| unnamed | 2.8, 2.7 | 2.2, 2.3 |
| simple | 3.7, 2.7 | 3.2, 3.0 |

The second build also notes each hit for `pg_stat_activity`. Unnamed statements were the only ones to gain beside the kernel's time, by a sixth. TLS was not measured.

## Three stalls for memory

Woken tasks now get their [footprints](footprints.md) fetched too. A session keeps its first eight cached reads beside it, since its table of statements missed the cache twice for each hit. And the [recycler](recycling.md) no longer reads a link from the cold block that it hands out.
Together they took ours from 0.85 and 0.88 of the kernel's TCP to 0.84 and 0.82. That is under 1% of a read, and did not show in the rate.

## What was not taken

- **The program's text on huge pages,** by a preloaded library: 65, 51 and 55 µs a read became 60, 50 and 50, in turn. It costs each process 70 MB. A guided build packs its hot code, and [gained nothing](bucket-cache.md) from it before. Worth one run with a guided build on the rig.
- *One timer for all held reads* (reasoned). With a schedule a tenth of reads are held, so it would save about 0.15 µs a read.
- *Cutting system calls.* There was none left to cut. A read makes one `recv` and one `send`, and no `epoll_ctl` or futex. `epoll_wait` is 1 to 2%.

## What stands in the way

**A hit costs 2.4 µs outside the kernel, where the floor takes 0.4, and the kernel takes 8.** So the aim of 17 µs for a whole read cannot be met here: the rest is fills and writes. On 40 servers, at 48 µs a read, the kernel was 19, and the protocol, the workers and generic code about 8.

The profile has no peak over 0.4%. The largest are first touches of a connection's future, whose 2.4 KB are fetched whole. When the line is short there is no earlier task to hide that behind, and each such touch then costs 150 ns. Next:

1. Box the session apart from the future, and put the 500 bytes that a hit reads at its head. That would fetch 20 lines and not 50, for perhaps 0.5 µs.
2. A hit reads the clock three times: for its bound, for `pg_stat_activity` and for its worker's turn. Two could go, for 0.06 µs.
3. Simple and unnamed queries take a shared lock and a shared count for each request, which one thread does not show. Measure them on eight.
   On three threads at 40,000 to 52,000 a second, neither was among the twelve largest functions outside the kernel, of which the last had 0.5%. The first two steps have not been taken.
