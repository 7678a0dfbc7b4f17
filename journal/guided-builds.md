# Letting a profile guide the compiler

## The problem

After two rounds of tuning, the profile of the standard run was flat. The kernel had 37% of it, and no function of ours had more than 3%. Each of the
dozen changes that we could still think of was worth about 1%. But the program has 50 MB of code, a request passes through many layers of futures, and the same
work [can cost nearly three times as much when it runs cold](write-cost.md). [Link-time optimisation alone](stalls.md#what-gained-nothing) had gained nothing, perhaps because the compiler
does not know which paths are hot.

## The options

- **Mark hot and cold code by hand.** It reaches only our own crates, and only the functions that we think of. Reasoned.
- **A script that trains and then builds**, for those who know of it. Nothing is committed, but `cargo build --release` would not give the program that we measure.
- **Commit the profile, and have every release build use it.** Kept. It is one file of 9 MB, or about 1 MB in the repository for each version.

`scripts/train` builds with counters, runs Quillhouse and two of the [three other applications](../crates/bench/apps/README.md), and merges the counts into `.cargo/`. Cargo cannot pass the compiler
a path in the workspace, so a wrapper of a few lines does (`.cargo/guided-rustc`). RocksDB and the SQL parser are C++ and C, and are not guided. Nor are the rivals,
which are Debian's builds.

## What it gained

`91d8b97` took turns with the same commit, guided, alone on a 32-core virtual machine. The guided one also [spread its evictions](fresh-memory.md#evictions).
Each run began with a restart on the same data.

| three rounds | unguided | guided | gain, by round |
| --- | --- | --- | --- |
| the main number, in runs of 15 s: reads/s for each core | 16,839, 23,350, 20,400 | 20,980, 27,023, 27,540 | 25%, 16%, 35% |
| the same at saturation, with 300 connections | 21,010, 27,348, 33,223 | 33,975, 34,327, 37,039 | 62%, 26%, 11% |
| `docket`, **which it was not trained on**, at scale 0.3: pages/s | 21,828, 21,426, 20,838 | 29,064, 26,958, 24,844 | 33%, 26%, 19% |

The machine's host was busy during the first round. **We had guessed a tenth**, so we looked for a mistake. Quillhouse's hit rate and memory were the same, and no answer was
wrong. Our code is under 60% of the time, so it would have to run about half as fast again. The simulator, which has no sockets or disks and was not trained on, took 18% less CPU for the same 200
seeds, in one pair of runs. So some of the gain is probably indirect: a faster node warms its caches sooner (`docket` hit two or three points more often), and
its kernel finds more of its own code in the processor's caches. That was not shown.

## What it costs

- **It goes stale without a word.** A function is found by its name, which holds a hash of the compiler's version and of its crate's dependencies. Many names also hold the number of
  the unit that the function was compiled in, which any edit to its crate can change. A function that is not found is compiled as it always was. So train again before measuring.
- Another compiler, another processor architecture, or a `RUSTC_WRAPPER` of one's own gets an unguided build.
- Training takes a build and about two minutes, and needs the `llvm-profdata` of the compiler's LLVM.

## What went wrong

- The first profile was nearly empty. A node exits without running destructors, and so never wrote its counters. Keeping them in a mapped file gave files that could not be merged, so
  a training build now writes them by itself before it exits.
- Two clusters side by side on a busy machine gave anything from 2% slower to 44% faster, in six pairs. Such a test could show the direction and no more.

## A new profile broke an old target directory

Cargo does not know of the profile, so it kept the libraries that the last one had guided, and the link failed with "conflicting values" for `ProfileSummary`.
Anyone who had built an earlier release in the same checkout met that. The profile's hash is now among the compiler's flags, which Cargo does watch, and which do not change functions' names.
The price is that a new profile also rebuilds the debug target.
