# Compaction rests by itself

We thought that a low priority kept compaction out of the workers' way. A test program on one core, with a
250 Hz tick, showed that it does so only for a worker that *sleeps*:

| the background thread | a worker that yields loses the core for up to | one that sleeps |
| --- | --- | --- |
| nice 19 | 6.6 ms, and for 59% of the time | 0.09 ms |
| `SCHED_IDLE` | 6.4 ms, 24% | 0.09 ms |
| `SCHED_IDLE`, with a slice of 0.2 ms | 4.2 ms, 19% | 0.14 ms |

So background work now stops by itself, sleeping after each 0.25 ms (`rocks/pace.rs`). A compaction filter that
keeps everything is the hook into compactions. Flushes have no such hook, which is the other reason why we write
the buffer's file ourselves. Resting ends during bulk writes, or once level 0 has 18 files.

With polling workers, 4% of 11 s of compaction still came in stretches over 1 ms, the longest 6.7 ms. We took those
for building filters and deleting files, and cut files from 32 MiB to 8, but did not trace it again. The scrub's
turns are now 0.4 ms, and undo is released a shard at a time.

These are single runs on a busy machine.

## A priority that cannot starve

Compaction ran at nice 19, which gets 1.4% of a core that a worker also wants. On saturated cores it all but stopped: level 0
grew, every read had more files to ask, and a dropped table's room was not given back. A process may not raise a priority again, so
it now runs at nice 10, which is a tenth. One that can wait rests longer when it has had to queue for its core, and so takes about 3%.
It cannot wait once level 0 has ten files, after a load, or while room is being given back. On a machine with five runnable threads for each core, a
dropped table of 617 MiB was then gone within 90 s.

**Less compaction was not worth having.** Under a heavy mix of writes, level 0 was merged into 150 MB of the next level once a minute, for 1.2 s of CPU:
2% of a core. A smaller first level would halve that, by our reckoning, and give every read another level to ask.
