# Reading the disk without holding up hits

**The problem.** A lookup read RocksDB on the worker that needed it. While that waited for the disk, so did
every hit on its connections. An outside run dropped the page cache, and the front page, which always hits,
had a p99 of 9.7 ms at 3,000 requests a second. Only one read for each core was ever under way, so the cluster
saturated at PostgreSQL's rate with half of its cores idle.

**The difficulty** is that most reads which miss RocksDB's cache find their block in the kernel's. Those take
some microseconds, and must stay on the worker. Only the kernel knows which are which.

| option | why not, or why |
| --- | --- |
| RocksDB's cache-only read, then a pool | It would send every page-cache hit to another thread and back. Reasoned, not built. |
| io_uring, through RocksDB's asynchronous `MultiGet` | It serves point reads, and most of ours are short scans. Containers often forbid it. |
| A `FileSystem` of our own | The supported way, but the Rust binding lacks it. It needs C++ built against RocksDB's headers. |
| **Define `pread`, and ask the kernel for cached bytes only** | Chosen: 30 lines, in `store/src/waiting.rs`. |

Inside `without_waiting`, RocksDB's reads become `preadv2` with `RWF_NOWAIT`. If the bytes are not cached, the
read fails, *and the kernel starts to fetch them*. So a fill that tries twelve shards has twelve reads under way
before any thread has waited. What failed is asked again a round later, when it has often arrived, and only
then on a pool of threads. The other replicas are asked too if that takes long, as for any slow call.

The risk is that RocksDB makes something else of a failed read, such as a shorter scan. So a refusal fails every
store operation in its scope, whatever RocksDB returned. A test drops a real store from the page cache, and
fails too if the linker has not given RocksDB our `pread`.

## What was measured

With `--on-disk --saturate` at scale 0.01 on a quiet machine, one run each, `a2b55ef` served 9,524 reads/s/core with
all six cores busy, and PostgreSQL 4,188. That is 2.3 times, where the aim was three. The data had been loaded with
the usual memory, so its filters were still pinned whole, and probably took somewhat more than their share.

A preloaded library stood in for a slow disk: every read of a table's file took 10 ms, and none was ever cached. At
3,000 requests a second on a busy machine, one run each, in milliseconds:

| | front page (always a hit), p50 | its p99 | feed, p99 | write, p99 |
| --- | --- | --- | --- | --- |
| the usual disk | 0.23 | 6.3 | 9.9 | 40 |
| 10 ms a read | 0.22 | 8.0 | 164 | 416 |

An earlier pair gave 11.6 and 45.7 for that p99, while the generator itself was running 5 and 13 ms late.

## Wrong guesses

- That the pool should be large. With 128 threads on each of three nodes, peak memory was 2.2 GiB where about
  1.1 is usual. They pile up when the CPU is short, and not the disk.
- That the benchmark needed control groups to deny a server the page cache. Dropping its files from that cache
  every 50 ms needs no privileges, and treats every server alike.

## What was left

Tributary read 300 MiB a second from the disk where PostgreSQL read 19. [The next page](on-disk.md) says why, and what was done.
A leader's report still waits for the disk, in the rare case that its records have left memory.
