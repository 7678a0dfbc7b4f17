# When the data is ten times the memory

With memory for a tenth of its tables, a cluster saturated at 1.4 times PostgreSQL's rate, and read 250 MB/s from the disk where
PostgreSQL read 18. Most of those reads were not for rows. Unless they say otherwise, the figures here are single runs of
`tributary bench --on-disk --saturate` on three one-core nodes at scale 0.005, so each node had 63 MiB for 700 MB of tables. The machine was
busy, and one build's rate varied by 40%, so trust the counts. On a quiet one, the result was [5.0 times PostgreSQL](benchmarks-10bd4fb.md#data-on-disk).

## Where the reads went

For 8,100 reads a second the nodes made 27,000 reads of files, and asked a second replica 2,000 times.

- **Filters were larger than RocksDB's whole cache:** 19.7 MB, and 4.7 MB of indexes, in 17.8 MB. Votes and follows are rows of
  12 bytes, and each had 10 bits. Half the files had [paged filters](filters.md), which shared the last 3 MB with every
  block of rows. So a lookup read a page of the filter, a page of the index, and only then its block.
- **A lookup that needed the disk was a call to its own node**, and queued for admission behind all the fills that had yet to
  start. That made it late, so it was hedged, and two more disks read the same block.
- **The mirrors never arrived**, since seeding them took the same path. After 25 s they had 1 MB of the 12 that fitted.
- **A batch stopped at its first cold key**, so its reads of the disk were made one after another.

## Making the filters fit

| option, all but the last reasoned | filters, MB | why not, or why |
| --- | --- | --- |
| None on the last level, as MyRocks has it | 2 to 5 | Every insert of a new key reads a block, even with ample memory, and it cannot be changed while RocksDB is open. |
| Only each key's prefix | 2.5 | A vote for a popular thread reads a block of every file. So does any write where one tenant is one prefix. |
| Always paged, and cached ahead of rows | | The pages that are in use take as much, and asking one costs 30% more. |
| **Ribbon filters of three bits, once memory is short** | 7.2 | One lookup in seven reads a block in vain, in each deep level. The files of level 0 keep ten bits. |

Indexes fell to 2.1 MB by spelling out only one key in eight. So RocksDB now has a quarter of `--storage-cache` instead of three
eighths, and lookups have the rest.

## What each step gave

| | MiB/s from the disk | reads a second | KiB for each |
| --- | --- | --- | --- |
| before | 110 | 8,100 | 13.8 |
| filters that fit, a batch's reads started together, and no second admission | 50 | 32,800 | 1.5 |
| and memory enough to mirror threads by author, 28 MB | 27 | 36,400 | 0.8 |
| the same build, compacted, in a quieter minute | 36 | 57,700 | 0.6 |
| PostgreSQL, in that minute | | 19,800 | 0.9, in another run |

The third row depends on a near fit: the mirrors take 38 MiB of the 40 that they may plan for. If they were any larger, the second row is
what we would get. The second and third also had eleven files left in level 0 by the load.

After that, reading RocksDB and the disk was about a ninth of the CPU. Two smaller changes followed from its profile. A bucket
that is read backwards is loaded forwards and turned round, since a backward seek opens a neighbouring file even when the filter has
ruled its own out. And a refused lookup is not tried again until its worker has been round once.

## A slow disk

A preloaded library made every block of a table take 10 ms, and stay cached for 50. At 10,000 requests a second, in milliseconds:

| | front page (always a hit), p99 | feed, p99 | write, p50 | write, p99 |
| --- | --- | --- | --- | --- |
| the usual disk | 1.3 | 2.0 | 2.8 | 6.1 |
| 10 ms a read, and apply reads one row after another | 3.1 | 63 | 940 | 3,836 |
| 10 ms a read, and **apply reads ahead** | 2.6 | 22 | 20 | 151 |

A vote for a cold thread reads the thread and its count, so one apply thread could not keep up with 150 writes a second. Now, while
its reads have been needing the disk, it first asks for every row that its waiting entries are likely to read
(`shard/src/machine/read_ahead.rs`). Those follow from each op's key alone. A dry run of the entries would guess better, but would stop at each
write's first cold row. The extra lookups are a tenth of apply's CPU, and end after eight passes that found all in memory.

The aim was to keep hits within twice their usual p99, and this one pair of runs is just at it.

## Wrong guesses

- **That three copies of the cache were the trouble.** Asking one replica for each shard was the plan. But by now a request makes one
  read of the disk in ten, and a call costs about as much as such a read. It was not built.
- **That the low hit rate was a cold cache.** Much of it was refusals, each of which counts as a miss. At saturation 76% of
  attempts hit, and 84% of reads.
- **That the pool needs many threads.** A refused read has already started, so a thread only waits for what is on its way. Eight do.

## What is left

A miss that has waited 20 ms for its turn is refused, and its client sends it again. Waiting 150 ms nearly ended those retries, but in one run of
turns it served 44,300 reads a second against 46,800, so it was left.

Each shard's replica keeps up to 2 MiB of rows that its writes have read, and `--storage-cache` does not count those. A run of half
a minute uses little of that.
