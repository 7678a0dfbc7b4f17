# A change costs its delta, and no cache slows another

## The problem

Quillhouse's results are small, so three costs went unseen until other applications were tried.

- **A step cost the size of the state.** Each change serialized the whole circuit, listed its keys again, and asked every
  group of every join whether it was touched. An outer join paired all its rows again, and `DISTINCT ON` sorted them.
- **Every write waited for every result.** A write is acknowledged when its epoch is settled, and a node was done with an
  epoch only when all its work was, or after 200 ms.
- **A change visited each result that it reached**, if only to put it off. Results that had been read once were caught up
  in the background for as long as memory lasted.

One node of two threads, or three of one for the last line. Release builds on eight reserved cores of a busy machine, one run
each. CPU is that of the worker threads.

| | `93c4bed` | now |
| --- | --- | --- |
| CPU for one changed row and one read, in a join with 100 rows of state | 0.69 ms | 0.92 ms |
| the same with 100,000 rows | 52 ms | 0.66 ms |
| a `LIMIT 5` over 100 joined rows, and over 100,000 | 0.73 ms, 42 ms | 0.69 ms, 0.51 ms |
| a write that reaches 260,000 results, each read once: its acknowledgement | 147 ms | 3.1 ms |
| a write to another table, beside 200 results of 20,000 rows that keep changing (about 3 ms alone) | 225 ms | 2.7 ms |

With 100 rows, most of the CPU is the write itself, and single runs of the old build ranged from 0.30 to 0.73 ms, so nothing
can be said of that line's change. The last line's old figure is from the shared cores. With the old plan of that query
and only the changes below, it was 4.0 ms in a debug build.

## A step

A large circuit stays live. Its joins index their groups by source key, its rows are in a list of short runs
(`dataflow/sorted.rs`), each left row of an outer join counts its matches, and a step returns only the keys that it began or
ceased to read. A ranking keeps the rows past its limit apart, so most changes never touch the page.

A join used to keep all its right rows. It needs them only when a left row comes or goes, and then pairs them all anyway, so
past 32 for one key it reads them again. That alone removed the state from the query in the last line above.

**Knowing what a live circuit weighs.** Exact accounting would have threaded a counter through every operator, and still
have missed the buffers that a row keeps alive. Instead a circuit is charged everything that the meter says its steps made,
and is packed and weighed again when that reaches half its weight. That is a constant for each step, whatever the size. The
pause is known beforehand, so it is taken in the background.

**Where it still cost the state.** We measured seven shapes on one node, with 100 rows of state and with 100,000. This is the
node's own count of the time that one changed row took, on a busy machine.

| | 100 rows | 100,000 rows | before, with 100,000 |
| --- | --- | --- | --- |
| `max` and `count(DISTINCT)` over a join | 116 µs | 66 µs | |
| `LIMIT 5` by a sum of two tables' columns | 95 µs | 51 µs | |
| `LIMIT 5` of groups, by their `max` | 145 µs | 51 µs | |
| `count(DISTINCT)` | 40 µs | 26 µs | |
| `sum(DISTINCT)` | 51 µs | 38 µs | 130 ms |
| `sum` of floats | 101 µs | 57 µs | 32 ms |
| every row, with no limit | 39 µs | **8 to 20 ms** | |

The small results are slower because they are unpacked and packed for each step. Those are means of 400 changes. Over 20,000, which
includes weighing the large circuit again, the first line was 126 and 54 µs. The last line is a miss: there the state is the
answer, and a change copies it.

A sum of floats cannot be undone by subtracting, since each addition rounds. It now keeps the rounding errors too
(`dataflow/float_sum.rs`), which makes it exact. Small sums are still added one by one, so that they round as PostgreSQL's might.

**Outputs are computed once.** A query that builds JSON for each row spent a tenth of a chat's CPU doing so on each read,
since its pages changed too often to keep a reply. A page now holds those values, and a step computes only the new rows'.

## Who waits

| option | why not, or why |
| --- | --- |
| a shorter deadline, and evict what misses it | the costly result is then filled for every read, which costs more |
| an epoch for each cache | a write would have to know which caches it reaches on every node, before it is acknowledged |
| **park what is late, and catch it up for its readers** | the floor of a read stays the settled epoch, and only that result's readers wait |

Each result's work is a *job* that owns its state. A step waits for the jobs that were cheap last time (under about 0.5 ms,
measured on the node) and whose results are in use, shares them among the threads, and gives them 20 ms. Any other job runs in
the background, a few at a time, and comes back as a fill does, to be rolled forward.

A result that is slower than its changes is behind again whenever it comes back, so it would never be readable. Its job
therefore looks its decorations up afresh and hands the page to the readers who were waiting, as a fill would. Reading it
through the shared cells instead would have saved those lookups, but the cells may have forgotten that epoch by then.

A third of the simulator's seeds wait for no job at all and put every reader in a crowd, so that both are tried under faults.

## Results that nobody reads

A result that has taken two steps without a read, or was read only once, takes no more until it is read. After 64 changes
it is evicted as soon as applying them would cost more than a fill, at measured prices. Its score for memory is what its reads
save less what its steps take.

That still visits each result for each change. So a key with about 200 readers gets a *crowd*: later readers get no route,
the change goes into one log, and a hit compares one number for each crowd that its result is in. A hot result is given a
route again, since a member of a crowd waits to be woken after each change. The alternative, a sweep in the background
behind a barrier for the whole cache, would have held up results that the change did not reach, and still have cost a visit each.

Fills are priced from their lookups, corrected by what that cache's fills have really taken. One fill's own time is mostly
luck: whether it lost its core, or found its data in memory.

## What is left

- Letting a result in or out takes the maintainer time in proportion to its keys. With 100,000, writes wait for that once.
- A job does not yield inside one operator, so on a node of one thread a long one delays others until a spare thread relieves it.
- A [cell](fan-out.md) takes every change for as long as any resident page shows it, read or not. That is one update for
  each node, and so includes the plain `count(*)` of one key.
- The price of a call to another node is still a constant.
- A change to an answer of thousands of rows copies it. So does every read of it.
