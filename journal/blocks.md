# Cold reads and blocks

A small bucket that is not cached is read straight from RocksDB's files, with one read of each file that has it. The cache and the write
buffer keep their keys in *blocks*: sorted entries in one run of bytes, behind a directory. Nothing that is stored has changed.

The figures are samples of single profiles, each of 10 s at 499 a second: three one-core nodes, Quillhouse at scale 0.003 and 15,000 requests
a second, built with no guiding profile. The machine was busy, so a difference of a quarter means nothing.

## Where the store's time went

| samples | before | after | by what |
| --- | --- | --- | --- |
| loading buckets for fills | 250 | 50, 47 | direct reads |
| absorbing batches into the write buffer | 60 | 30 | leaves that are blocks, under a flat tree |
| patching cached buckets | 14 | 7, 6 | editing in place |
| apply's reads of single keys | 69 | 69, 79 | nothing: half are searches for a duplicate in a crowded bucket |
| all of the nodes' work | 7,450 | 6,450, 6,250 | not only this, and the first run had just loaded its data |

So the store was 8% of the work, and is now about half of that. **The aim, a sixth more reads together with a cheaper apply, was more than
the store had to give.** At Zipf 0.8 and 8,000 requests a second, loads fell from 229 samples to 106, in ten seconds that included a compaction.

## Why a cold read was slow

Only a quarter of a load was fetching its page. The rest was making an iterator for a file of each level, asking filters, searching
indexes and keeping RocksDB's own cache, all in code that the processor had evicted since the last cold read.

| option | why not, or why |
| --- | --- |
| Store each bucket as one value, and `Get` it. This was the plan. | A cold `Get` that finds nothing already took about 8 µs, by the same causes. It needs a new format, merging at each save, and splitting of large buckets. Reasoned, not built. |
| Spill evicted buckets to a file of our own. | Under a long tail, a cold key has mostly never been read. Reasoned. |
| A disposable copy of each table that is being read, laid out by bucket. | It doubles the disk and the kernel's cache. Reasoned. |
| Read RocksDB's files by their own indexes and filters. | No pass over the file, but we would have to decode two kinds of filter and a hash of RocksDB's own. |
| **Read its files by a *chart* of each** (`store/src/rocks/direct/`) | One pass over a file notes each page's last prefix, and makes a filter of its buckets: 13 bytes a page, and 10 or 20 bits a bucket. |

The price is that we decode a library's file format. Three things keep that safe. A file gets a chart only if all of it decodes, and to as
many keys as RocksDB says. Whatever is unknown or fails its checksum is left to RocksDB. And a test compares both ways of reading over every kind of
file that we write, and counts the direct reads, so a new format fails that test and does not merely slow a node. It caught each of four planted faults:
no decompression, no paged index, old versions shown, and deleted ranges ignored. The test against a map caught a fifth, which listed files while a memtable had writes.

Charts cost too. After one compaction, drawing those of the new files took 0.29 s of CPU, which is what ten seconds of direct reads save. Compactions of
that size should be a minute or more apart. Their memory is half of what the write buffer had, since blocks hold twice as many keys in the rest.

## The write buffer

A hash table was the plan. But rankings, logs and whole tables are scanned through the buffer, and each scan needs a cheap copy of it.
So the buffer is a tree still, whose leaves are blocks of 2 KiB.

| the tree | samples |
| --- | --- |
| `imbl`'s map of single keys | 60 |
| the same map, of leaves (last in `f877d11d`) | 61 |
| **two flat levels of 16-byte heads, of leaves** | 30 |

The second gained nothing because its search for the leaf before a key allocates a cursor and then descends again. The last commit with the first,
and with buckets that had no directory, is `11579f23`.

A batch is now a hash table over one run of bytes, and is sorted only if something scans it. At first each of its keys had inline room for its value.
That raised three nodes' peak during a load of 5.3 million rows from 1,250-1,295 MiB to about 1,370. It is now 1,156-1,322, and the load takes as long as before.

## Wrong guesses

- **That cold reads rule when the data is on disk.** With no page cache and 38 MiB of storage cache a node, at 8,000 requests a second, both builds read
  10 MiB/s and used 1.0 cores. Workers made only 1,300 reads of files a second, and those cost what the kernel takes. It was not tried at saturation.
  Drawing the first charts read 480 MB of the cluster's 1.4 GB, once.
- **That rows should be kept in the wire's format, and mirrors in the same blocks.** A field is converted in a few nanoseconds, for either format, and
  is smaller as it is stored. A mirror's block holds several keys and a checksum, so it stayed its own type.

## What is left

- A bucket of over six pages in one file goes to RocksDB, as does a single key of a bucket that has several. So does everything while a bulk load is in a memtable.
- A chart is dropped only with its file. Where charts fill their memory, the files that were wanted first keep them.
- Of a large bucket, only one end is cached.

## Files

RocksDB keeps every file open, and ours were 8 MiB at any size. Past 4 GiB, new files are now a 256th to a 512th of the store. A limit on open
files was the other way, but a worker would then open a file and load its filter in the middle of a read. RocksDB also rewrote every file that was 30 days
old, which is now off. Neither was tried on a store that large or that old.
