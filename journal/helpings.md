# One write, hundreds of results

[The main number had fallen](main-number.md) to 0.86 times `bbb366f`, although saturation had risen by a third. The cause was the work on promise 5: a step had begun to wait for
every result that was read in the last second.

## Finding it

Two guesses came first, and both were wrong: the change of filters, and compactions holding a core. Samples at 2 kHz did show compaction for 2 to 4 ms on end, but the kernel's record of
switches showed that those were runs of short stretches.

What worked was a temporary patch. Each worker logged every *episode* in which its oldest request got 3 ms old, with when the backlog began and when it peaked, and every task that ran for over 1.5 ms.
Samples were then counted only while a backlog grew. In 12 s at 150,000 requests a second there were 154 episodes, and the large ones were all circuits being unpacked and stepped.

About twice a second, a popular author's post changed some 230 feeds that were in demand on each node. Each took 60 µs, so the step took 8 to 22 ms. That was made worse by a bug.
The jobs' stream paused after every eighth, but it was polled in a `select!` beside the other thread's outcomes. While those kept coming, the pause only chose the other branch. One task ran for 34 ms.

## Options

| option | why not, or why |
| --- | --- |
| Only mend the pause. | Needed anyway. But the step would still take most of both threads for 15 ms, and every write would wait for it. |
| Have its jobs go after all requests. | Reads would be spared, and writes would wait about 35 ms (reckoned). |
| Park them all, and let readers fill them directly. | A feed's direct fill takes 130 µs, and its step still has to follow. About 4% more CPU (reckoned). |
| **Park them, and take a *helping* in each later step**, the most read first | A reader who comes too early fills directly, so nobody waits. Most are stepped before that. |

This applies only on a thrifty node, to results whose direct fill takes under half a millisecond. A step still waits for all others, now in turns of 100 µs.

## What each change gained

These are single runs of 15 s at a fixed rate, on the standard data, of a build with neither profile nor LTO. The machine's other cores were compiling, so only the first two steps are beyond doubt.

| build, each with those above it | requests/s | episodes in 12 s | read p99, ms | ack p99, ms |
| --- | --- | --- | --- | --- |
| background threads under `SCHED_BATCH`, which was not timed by itself | 150,000 | 154 | 7.5 | 34.8 |
| real pauses, and helpings of 300 µs | 150,000 | 57 | 4.4 | 23.7 |
| | 165,000 | | 3.5 | 21.6 |
| helpings of 150 µs by popularity, and level 0 compacted at 9 files, not 5 | 175,000 | 10 | 3.5 | 22.0 |
| twice the write buffer and charts, and level 0 at 8 files | 205,000 | 70 | 13.2 | 32.0 |
| the same, on a quieter machine | 205,000 | | 3.6 | 22.8 |
| a turn of 200 µs for the line, not 60, which [had been worth 3%](stalls.md#batches-and-what-is-left) | 205,000 | | 2.4 | 21.8 |

RocksDB's cache had 30 MiB for data that the kernel caches too, beside a write buffer of 8. It now lends what is not pinned to the buffer and the charts. With that and the later trigger, level 0 is
compacted a third as often for the same writes (reckoned). Each such compaction takes about 2 s of a core.

## Found on the way

After all nodes were stopped and started, one was called slow for 30 s, and each of its reads took 4 ms. It had stood aside in order to stop, and the next leader of the sequencer took that for a
complaint. A node that joins now has no probation.
