# A small `bench --on-disk` read from memory

**How it showed.** `answers_are_right_when_they_come_from_the_disk` failed on a busy machine, with no byte read from the disk. A run that would have
passed reported 194 KiB of tables, for about 50 MB of rows.

**Cause.** So small a load fits in the nodes' write buffers. A store writes those out some seconds after a load that was fast enough to count as bulk.
So the rows reached the disk in the middle of the measurement, or after a slow load not at all.

**Fix.** With `--on-disk`, local nodes are stopped and started after loading, which writes their buffers out.

**Test.** `crates/tributary/tests/process/bench.rs`, `answers_are_right_when_they_come_from_the_disk`, which now also checks the size of the tables.
