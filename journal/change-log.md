# A key's changes cost only that key

## The problem

One `UPDATE` of 50,000 threads, beside Quillhouse at a third of its peak, stopped five nodes for 11 s, and three for longer than the run. It mostly came after the statement had returned.
A profile had 80% of a node in `Reader::changes`, nearly all of it decoding.

An index lags, so a miss rolls its key forward with the changes since the index's label. A replica kept 128 KiB of its change log decoded. Past that, it read and decoded every record of the
span again for each key that was asked. So the cost was the misses times the size of the write, and that starved the ingestion which would have ended it.

Reading the code showed four more of the kind:

- A lookup at an epoch that had committed a prepare decoded that prepare, and searched all its changes for the key.
- Each shard of an index decoded all of every other shard's record, to take its twelfth.
- A window of 50 entries took all the changes of its key. For a site-wide ranking, that is the whole write.
- After a large delete, a window was extended 50 entries at a time, and each time took all the changes again.

## Options

| | why, or why not |
| --- | --- |
| Store each key's changes under a key of their own | A new format, and one more write of the store for every changed key, although few are ever pulled. *Reasoned.* |
| Keep only an index in memory, and the bytes in the store | RocksDB reads a value whole. *Reasoned.* |
| A longer decoded tail for each replica | Its memory grows with the shards, and [keeping less](shard-reads.md) had made applying cheaper. |
| **List the records, keep large ones on one shelf for the node, and index each by key** | Chosen. The stored format is the same. |

- **The listing** has each record's position and size, so a span is found without a scan. After a restart it is extended backwards once, on a thread that can wait.
- **The shelf** takes a record of over 128 KiB as it is applied, so that is never decoded at all. It holds 512 MiB at most, and drops what nobody has read for a second or two.
- **The index** is a sorted list of `(source, hash)`. The hash's upper half is the shard hash, so one list serves keys, notices and an index's range. It is made at the first search, or at once if the record is large.
- **A roll names its places and a limit.** If one entry changed more of them, the window ends early and is extended, by four times as much each time. Undo and committed prepares are cut off likewise.
- **An answer of over 4,096 changes leaves the worker,** by the way that reads of the disk already take. Only one such pull runs for each core: eight at once left the hits a ninth of it.

Table rows are still in a prepare's record. Keeping them apart would only save shelf, of which no run needed more than half.

## Measured

Three nodes of one core, twelve shards, 25,000 requests a second, 50,000 rows. A second is bad if under 90% of its reads or writes were answered within 250 ms. Single runs, on a machine with a load of about 100 on 32 cores.

| | bad seconds | fewest reads in a second | the statement | other writes whose outcome was unknown |
| --- | --- | --- | --- | --- |
| before | 14, and not over when the run ended | 112 | 20.3 s | 384 |
| the index | 5 | 6,318 | 4.7 s | none |

Nothing was decoded in the second run. What was left is the write itself, which holds each shard's log: see [rounds](rounds.md).

`shard/tests/machine/pulls.rs` counts the bytes decoded and the changes read, and compares random pulls with a plain search of the stored records.

## What is left

Maintenance still pulls all the changes of a key that it follows, although a result that shows 50 rows needs only those up to its last place. `Reader::changes_in` can give just those.
