# From socket to socket, with 2,048 connections

**Problem.** The gateway and the workers' loop took 5.8 µs of a read, where a bare server takes 0.4. On forty servers the kernel took 22 µs more, and nobody knew for what.

The rig here is one cache node with two workers, 2,048 connections that are used in turn, and the benchmark's mix at saturation. The machine was crowded with compilers, and a read's whole cost wandered by a tenth between runs.
So the figures are from profiles, and *ours* is compared with the kernel's `recv` and `send` in the same run. *Ours* is every sample in the gateway, the workers, and the generic code of futures.

## It is memory, and not instructions

| µs for each read, one run each | 48 connections | 2,048 |
| --- | --- | --- |
| the gateway's own functions | 0.9 | 3.5 |
| the workers' | 0.7 | 1.4 |
| the kernel's `recv` | 1.2 | 2.8 |
| its `send`, without the delivery | 2.4 | 3.4 |
| all | 21.8 | 31.5 |

The machine was about 1.4 times slower in the second run. The profile has no peak: some twenty functions take 0.15 to 0.7 µs each, and each is the first to touch something of the connection's.
That is the task, each future in the nest, the seat's handle for aborting, the canceller, the table of statements, and the statement. One miss has to end before the next can begin.

## Options

| option | |
| --- | --- |
| The worker answers a hit itself, through pointers into the waiting task. | A spike gained 5%, with prefetching. It corrupted memory with several workers, since one may run the task while another is in its lane. |
| The same in safe Rust: the session moves into a box that its socket keeps while it waits. | Reasoned away. It skips the nest of futures, which is under 1 µs once it is in the cache. It still needs the prefetching, and would be a second path for fairness, partial writes, TLS and shutdown. |
| **Prefetch what the task will touch, and run it as ever.** | A prefetch reads nothing, so a stale address is harmless and no `unsafe` is needed. It serves misses and writes too. |

A task says what it touches (`host/src/workers/footprint.rs`). The worker fetches that while the task before it is in its system calls. For that to be few lines, the future that handles anything but a hit is now boxed,
which leaves 2.2 KB in a connection's own.

## Each step alone

In turn, three times, in µs for each read.

| | ours | ours for each µs of the kernel's | all | reads a second, thousands |
| --- | --- | --- | --- | --- |
| before | 5.6, 5.9, 5.7 | 0.59, 0.62, 0.58 | 27.5, 28.2, 28.4 | 69, 69, 68 |
| smaller futures, and no prefetching | 6.1, 6.2, 6.0 | 0.58, 0.63, 0.58 | 30.4, 28.6, 31.6 | 62, 67, 62 |
| and prefetching | 3.5, 3.8, 3.6, and about 0.9 to prefetch | 0.36, 0.39, 0.36, without that | 26.6, 26.5, 26.1 | 72, 73, 75 |

**That is 1.2 µs, or about 6% more reads, and far from the 0.4 of a bare server.** Two earlier rounds without a profile were lost in the noise: 79 and 78 thousand before, and 75 and 87 after. Smaller futures gain nothing alone, and may cost a little.

*Wrong guess:* that a prefetch is free. In a small C program 16 lines took 50 ns to ask for, and 64 took 385, or 276 into the second level only. And half of the 0.9 µs was waiting for the next task's own header and list,
which go cold in a line of a thousand. So those are now fetched two and three turns ahead, and a session's statements just before its `recv`. **Those two changes were not measured.**

## The kernel's part

By the call that each sample was in, on the same node, in µs for each read of 31.5:

| clients' `recv` and `send`, with peers' | delivering what was sent, over loopback | `epoll_wait` | yielding | entering and leaving, faults, interrupts | other threads |
| --- | --- | --- | --- | --- | --- |
| 6.2 | 4.2 | 0.6 | 0.3 | 0.7 | 0.2 |

On [the rig for one of forty](one-of-forty.md), with one thread and 512 connections, stacks told clients from peers. These are shares of all samples, from one run each:

| | clients | peers | polling and `epoll_wait` | timers' and leases' threads |
| --- | --- | --- | --- | --- |
| saturated, at 53 µs a read | 16% | 1.3% | 2.3% | about 2% |
| at a fifth of the target | 6% | 0.8% | 16.5%, and most of 9% that is entering and leaving | 1.7% |

So the kernel's time is the clients' two calls, of which two fifths is delivery to a client on the same machine. Below saturation it is polling, which is headroom. Peers and waking are small here. Through a tunnel a peer's packet costs more, which was not measured. Nothing in the kernel was cut.

## What is left

- Measure the last two changes, on a quiet machine with a guided build.
- Put what a hit touches of a session together, so that 15 lines are fetched and not 50. The table of statements still misses once, on its control bytes.
- A read that misses is parsed twice and takes three nested futures. If it could be answered in `hit.rs`, that would go.

[A later entry](socket-to-socket.md) did the last of these and the table of statements, and dropped the fetching before `recv`.
