# A budget for every evaluation

## The problem

An independent review killed nodes with single statements: a 90 KB regular expression that needed 43 GB, a `LIKE` that kept
a worker for minutes after its client had left, and one read of a cache whose join made 60 million rows from 23,000. We had
counted *rows read*, and assumed that an expression costs a constant and an operator makes about as much as it reads.
[The limits](../docs/limits.md) that came of it are listed for users; this is why they take that form.

## Counting

| option | verdict |
| --- | --- |
| A clock | Replicas evaluate writes, and must all fail the same ones. Also useless against one allocation of 43 GB. |
| Counting in the allocator | Exact, but depends on the allocator and on what is cached, and cannot refuse. |
| Limits on each function's inputs | We had some. Every one could be multiplied by a list, a join or a nested call. |
| **Steps, counted by the code that does the work** | The same everywhere, and can refuse *before* the work. A price can be wrong, which the fuzzer is for. |

A byte made costs four steps, so one number bounds time and memory. The count is kept by the thread, since an evaluation
never suspends; passing it through every cast and parser would have touched most of `value`. Two things nearly broke it:

- **A compiled pattern is cached by the thread**, so whether compiling was paid for depended on history. Each meter now pays
  once for each pattern, whether or not the thread had it.
- **Summaries ignore errors**, since their expressions were "total". With a budget anything can fail, and a row that is null when
  added but not when removed corrupts a count. Total expressions are now bounded by their form, counted, and never stopped.
  For the same reason, a fill whose meter ran out fails even if an operator ignored the error.

We kept `regex-lite`, which is linear in the text. Its memory is its states times its groups, and both can be read from the
pattern, so we refuse before compiling and charge the worst case before searching. A lazy DFA would be faster, but its cost
depends on its cache, and its dialect has Unicode classes where PostgreSQL's `C` locale has ASCII.

## Giving way

An expression cannot yield, and one may take a second. Limiting it to a few milliseconds would refuse `md5` of an ordinary
large value. Moving every uncached statement to other threads would add two wake-ups to each. Making evaluation resumable
would slow every row, and not help sorting, planning or printing.

So the *thread* gives way instead, as in Go's scheduler: an overseer that finds a worker's thread in one task twice gives the
worker a spare thread (`host/src/workers/relief.rs`). It costs a task two stores, and covers code that nobody thought to meter.
That removes the natural bound on how many such tasks run at once, so past a few the meter's watch refuses the newest.

## Where costly work runs

The rule is that it runs on the statement's own node, which alone knows of its timeout and its client.

- A replica grants a read's filter about as many steps as reading the rows takes. Past that it says so once, and the
  statement asks for the rows unfiltered. Deciding by the filter's form would have pulled back most regular expressions, even
  for one row. No next replica is tried, and none is slow enough to be hedged.
- A write by key that *may* be costly, by its form, is first evaluated on its node. If it was, the shard gets the old and
  new rows and not the expression.
- A key too large to fill is read without its cache, since an uncached join streams. An error would have made
  `CREATE CACHE` change an answer. The price is a wasted fill, which is [now made only now and then](giving-way.md).

## What the fuzzer found

Its first run, against the limits above, killed nothing and kept hits at a p99 of 7 ms. Other clients' *writes* had a p99
of 130 to 160 ms, and stalls of up to 5 s.

- `ADD COLUMN … DEFAULT repeat('aa', 6000000)` put 12 MB into the catalog, and so into every log. Definitions now have a size limit.
- `UPDATE … WHERE id = 1 AND <costly>` was within a shard's allowance of a second, and everybody waited for that second.
- Long numbers were priced too low: one `jsonb` cast took nearly 3 s to reach a limit that is meant to be one.
- A query of 300,000 tiny statements could not be cancelled, since none was long enough to look.
- Reading the write path for those showed that a write's size left out its filters, so a 2 MB constant could be sent once for each of 250,000 rows.

Fixing those removed the stalls of several seconds on reserved cores, but hardly moved the writes' p99: from 129 to 124 ms,
where the target is 50 ([the runs](#recorded-runs)). We had guessed that costly expressions were the cause.
With only hostile reads it is 31 ms, with only large rows 567 ms, and with only writes of many rows 329 ms.

So what is left is **large writes that succeed**. One row of 60 MB holds the logs for about a second, and nothing else can
pass it. We did not add a throttle: by our arithmetic it would have to keep large writes out for some 30 times as long as each
took, which would refuse an ordinary migration's second statement. The real fix is to stage a large write in small entries and
commit it with one, and that is not built.

## Recorded runs

**The target for writes is not met.** In these runs of a release build, with data in memory-backed files, no node died or was
marked down, and hits stayed under 50 ms. Writes did not, once the hostile clients' own large writes were in the mix.

| run | hits: p99, longest | writes: p99, longest | bystanders' errors | most memory on a node |
| --- | --- | --- | --- | --- |
| 10 minutes, seed 1, 3,245 attacks, on 24 cores that other work kept at a load of 60 to 290 | 11 ms, 573 ms | **259 ms**, 5.0 s | 1 of 66,274 writes, none of 921,541 hits | 3,428 MiB |
| 1 minute, seed 0, on 8 reserved cores of that machine | 5.3 ms, 38 ms | **124 ms**, 1.2 s | none | 2,808 MiB |
| 15 seconds there, with only hostile reads and caches | 4.0 ms, 20 ms | 31 ms, 79 ms | none | 1,685 MiB |

Waits are from when a request was sent. Counted from when it was due, so that a stall counts for every request that it held
back, the one-minute run's p99 is 19 ms for hits and 1.7 s for writes. In the ten-minute run it is 117 ms for hits, and the
writers never caught up with their schedule. There, one statement of 640 KB also took 24 s to obey its cancellation. Alone, a
like one took a second of CPU time and obeyed its timeout, so the load is the likely cause, but that was not shown.
