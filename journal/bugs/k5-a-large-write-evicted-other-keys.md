# A large write evicted keys that it did not touch

**How it showed.** An `INSERT` of 200,000 rows for authors whom nobody had read left 0 of 30,004 resident keys. So could an `UPDATE`, a `DELETE` or a `COPY`.

**Cause.** A report of over 1,024 keys of a source said only "all of them". Every node then pulled all those rows, wanted or not, and if
that took over 200 ms, it evicted every result of the source. Any other pull or cell's lookup that was as late evicted its readers.

**Fix.** Such a report lists its keys' hashes in a *roster* (`epoch/src/notice.rs`), so a node pulls only what it reads, which is usually nothing.
Lookups that roll an index use it too. Past 1,572,864 keys in one write, a node asks the shard for the hashes (`view/src/maintain/gather.rs`).
A step waits 40 ms for a pull, and then goes on without it. Its readers are parked until it comes (`debts.rs`), and a cell is marked
so that no page that shows it is read (`late_cells.rs`). Only a pull that fails evicts, or one for a key with a crowd that takes 200 ms.
The write has touched those results. The same `INSERT` now leaves all 30,004.

**Test.** `crates/sim/tests/sim/loads.rs`: `a_large_write_for_other_keys_is_not_even_pulled`, `a_result_whose_changes_come_late_waits_for_them_in_memory`,
`a_write_with_too_many_keys_to_list_evicts_no_others`. Seeds with low thresholds list small writes, and wait for no pull.

**Cost.** A frame has eight bytes for each listed key, up to 12 MiB for one write. Frames have a new kind of notice, also on the sequencer's disk, and
shards a new question. Older frames are still read. While a node asks for the hashes, for up to 4 s, its results fall behind and reads fill their keys.
