# A worker reuses the memory that it freed last

## The problem

`malloc` was the largest single function in a fill, at a twelfth of it, though it runs only a few instructions. It was waiting for
memory. mimalloc hands out every free block of a page before it takes back those that were freed since, so a buffer that lives for
ten microseconds lands on lines that nothing has touched for a long time. A fill makes about forty such buffers.

## The options

- **An arena for each fill.** It would have to be passed through the operators, the mirrors and the store, and would do nothing for
  maintenance or Raft. Reasoned.
- **Another allocator**, such as jemalloc, whose thread caches are stacks. Not tried: whole runs differ by more than the gain, and two
  allocators cannot take turns within one run.
- **A stack of freed blocks for each size, in front of mimalloc** (`host/src/recycling.rs`). Kept. Its sizes are mimalloc's, so it wastes
  nothing in rounding. Only workers keep any, about 1 MiB each.

## What it gained

It was switched on and off every 300 ms in one running cluster, of three one-core nodes at 35,000 requests a second on a busy machine.

| two runs of 10 s | on | off |
| --- | --- | --- |
| µs for each turn of a task, all tasks | 21.2, 26.6 | 22.1, 27.2 |
| µs for a feed's fill, flat | 193, 228 | 202, 237 |

That is 2 to 4% of the workers' time, for about a hundred lines, most of them unsafe. We had guessed 10%.

Once it could be inlined into every crate, the release build crashed LLVM 22 in instruction selection. Builds without link-time
optimisation, which is what we had measured, did not. Its four functions are now never inlined.
