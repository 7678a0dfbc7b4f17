# A statement of over five seconds got `40001` on an idle node

**How it showed.** A lone `INSERT … SELECT` that computed for six seconds was told that its epoch was older than the shards
remember, if it closely followed another large write.

**Cause.** A write to several shards is applied just after the epoch that shows it. So a read at that epoch needs the undo of that
write, and undo was let go after five seconds, although nothing else had been written. On a busy node, writes to any table did the
same to the insert's look for duplicates, since keys share undo's 2,048 slots.

**Fix.** Only the seconds in which a shard has moved count towards the five, for up to two minutes. And a lone insert whose look
for duplicates is too old leaves that to the shards, which check anyway. One with `ON CONFLICT`, with a foreign key or in a
transaction still got `40001` on a busy shard, [until later](x82-slow-insert-beside-other-writes.md).

**Test.** `crates/query/tests/query/slow.rs`, `an_epoch_lasts_while_nothing_is_written` and
`a_lone_insert_outlasts_its_epoch_and_still_finds_a_duplicate`.

**Cost.** After a burst of writes, a replica keeps its undo (at most about 32 MiB) and its recent records for up to two minutes,
not five seconds.
