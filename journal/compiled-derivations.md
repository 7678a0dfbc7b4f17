# Deriving on bytes

Applying a write took 92 µs on each replica in a profile of the main job, and a prototype with no replication, undo or compression took 12. Under nothing but votes,
the applying threads used as much CPU as all the workers. Every key, place and row was an allocation of its own, and passed through three B-trees.
`249d4acf` is the last commit with that code.

## What was built

| part | before | now |
| --- | --- | --- |
| a source's expressions (`formula.rs`) | decoded each column that is read, and encoded it again | compiled when the source is added; a column that is only shown is copied |
| an entry's edits (`edits.rs`), and its net for each source (`net.rs`) | a B-tree of counted buffers | a hash table over one buffer, sorted only for a scan |
| the log of changes, reports and packs (`schema/src/change_list.rs`) | several allocations for each change | three for each record |
| rows that sources read often | a cache of 2 MiB in each replica | the store's cache, which readers share |

The stored bytes did not change, nor did the steps that an entry counts. So there are no new rules, and old entries take the same code. What does differ for them is in `earlier.rs`.

## What it gained

Three one-core nodes at scale 0.001, in optimised builds with no profile. Each figure is one run on a badly overloaded machine, so only CPU time is given. The later build also has
[the new store](blocks.md), and the parts were not timed by themselves.

| µs of CPU | `249d4acf` | after |
| --- | --- | --- |
| applying a vote on one replica, Zipf 1.15 | 29 | 22 |
| the same, uniform | 49 | 37 |
| a vote on all nodes together, Zipf 1.15 | 204 | 177 |
| the same, uniform | 303 | 256 |
| two caches built over 850,000 rows, for each row | 37 | 26 |
| a row of `COPY` in batches, with no cache | 22 | 23 |
| a row of an `INSERT` of 500, with no cache | 55 | 61 |

**The aims were a third of the CPU for a write, and 7 µs to apply a vote. Both are missed.** Of the applying threads' samples, allocation fell from 15% to 5%.
What is left is 43% store and kernel, 19% the machine's own code, 19% iterators and hash tables, and 13% copying and comparing. A vote looks for one absent key in RocksDB, reads two and writes six,
and each of those misses the processor's cache. More than half of a vote's CPU is not in applying at all.

## Wrong guesses

- **That allocation was most of the cost.** It was a seventh.
- **That netting was still to be gained.** An entry's writes were netted already. Netting across entries would make a record depend on how entries fell into rounds, so larger entries are the only way.
- **That decoding is free to skip or repeat.** Parsing a `numeric` counts steps. The first formula parsed one up to twice for each use, so a huge entry could have gone untold on one release and not on another.
  The twin (`formula/twin.rs`) compares steps as well as bytes, and showed it at its fourth seed.
- **That a source reads all of its table's edits.** During a split, each half's copy reads only its own hashes. The simulator found a thread twice on the front page.

## Not built

| option | why not |
| --- | --- |
| Keep the buffers from one entry to the next | An entry makes about a dozen, and each of thousands of replicas would hold its own. Reasoned, not measured. |
| Share a row's decoding between sources with the same inputs | Each source has its own meter, and all of the formula is about 5% of applying. |
| Look for all of an entry's duplicates at once | It was [built later](write-cost.md#a-whole-write-after-the-tick). |
