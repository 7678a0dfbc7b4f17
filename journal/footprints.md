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

