# Thousands of tables and caches

## The problem

An independent review made 700 tables with a cache each, and a node's memory grew with the square of that. A thousand
caches stalled unrelated writes for seconds. We had thought of the catalog as small, so every layer took it whole:

- the sequencer logged it, and sent it to every node, for each statement;
- each shard logged it again, stored it again, and rebuilt its list of sources, in time that grew with their square;
- each prepared statement kept its own version alive, and thousands of those stayed in the node's cache of statements;
- every write asked every source whether it was affected;
- every index read all frames by itself, and all of them were hurried along whenever one was waiting to be published.

## What changed

- **Catalogs share their structure** (`schema/src/map.rs`, on the `imbl` crate). A copy is free, an old version costs only
  what differs, and finding the difference skips what is shared. The alternative, plain maps and dropping old versions sooner,
  was rejected by reasoning: an idle session's named statements would still hold whole catalogs.
- **Only a delta is sent or logged** (`schema/src/delta.rs`). A shard gets only tables and sources, and stores each by itself.
  If a delta goes astray, its leader sends the whole catalog once.
- **A write meets only the sources of its own tables** (`shard/src/machine/derivers.rs`).
- **Indexes that have got equally far share one pass over the frames**, and only unpublished ones are hurried, stored and
  reported between the regular rounds.

## Measured

`CREATE TABLE` with a `UNIQUE`, then `CREATE CACHE` that needs an index, on three nodes beside one steady writer. These are
single runs of a debug build on a very busy machine, so trust the CPU time (of all nodes, for one pair) more than the waits.

| | pairs so far | CPU | `CREATE CACHE` | the writer's longest wait | a node's memory |
| --- | --- | --- | --- | --- | --- |
| deltas in frames only | 250 | 321 ms | 143 ms | 0.31 s | 212 MiB |
| | 500 | 825 ms | 371 ms | 0.66 s | 353 MiB |
| and in shards, with one pass for all indexes | 250 | 57 ms | 43 ms | 0.05 s | 134 MiB |
| | 500 | 99 ms | 76 ms | 0.08 s | 169 MiB |
| | 1,250 | 154 ms | 120 ms | 0.17 s | 234 MiB |
| and storing and reporting only what moved, on a quieter machine | 250 | 37 ms | 19 ms | 0.03 s | 132 MiB |
| | 1,250 | 40 ms | 15 ms | 0.03 s | 213 MiB |
| | 2,000 | 53 ms | 18 ms | 0.03 s | 267 MiB |

We had guessed that deltas in frames would be most of the cure. The first two rows show that they were not. The last
rows cannot be set against the others, since the machine's load fell by more than half, but their slope can.

## What still grows

The 2,000th pair takes about 1.4 times the CPU of the first. Names are found by a scan. And four times a second, every
shard of a cluster that is being written moves the label of every index: with 2,000 of them, the three nodes spent 0.87 s
of CPU a second beside the lone writer, against 0.40 s with none. One label for all the indexes that are in step would
remove that. It is not built.
