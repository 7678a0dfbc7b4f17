# A fill that builds no state

## The problem

Most filled results are read once and never kept, yet every fill built each operator's state, and a key that nobody else
wanted still set up a flight to share. In a profile of one of 40 servers, with mirrors in place, fills were 15% of the CPU.

## The options

- **Make the operators cheaper.** Their cost was spread over some thirty pieces of half a percent each.
- **Fill flat first, and again with state if the result is admitted.** Exact, but a kept key pays twice, and a sixth of
  all misses were being offered. Not built.
- **Guess before the fill.** The policy knows the key's recent reads, and what its cache's results usually cost and weigh.
  A key that would not be admitted even at half the usual size gets a flat fill. A wrong guess costs one more miss. **Kept.**

A flat fill ([since rewritten](direct-fills.md)) handled chains of lookups, filters and projections. Its rows are lists of offsets
into one buffer. It shares the code that reads windows with the operators, and the operators' randomised test checks that
both give the same bytes. Plans with aggregates or nested rankings are filled as before.

A feed also took up to three rounds of lookups for its authors' posts, each four times as long as the last. Once the first
round has shown how far down the ranking reaches, the second now takes all that is left.

## Then: reading mirrors in place

Timed inside a running node, **a flat fill turned out no cheaper than one with state**: 234 µs against 211 for a feed, since
the flat ones are the colder keys. The operators had never been the cost. It was moving rows: a mirror's block into windows,
windows into cursors, cursors into the buffer, for 200 posts of which 50 are shown.

So a mirror now *lends* its entries (`shard/src/client/mirror/loan.rs`). Under its read lock the fill finds where the ranking
is cut off, and copies only the rows above that. Names and counts are read the same way. A loan is all or nothing: if one key would need
rolling or a call, the ordinary lookup runs. That keeps the difficult cases in one place, and lets both kinds of fill use it.

These are means over ten seconds on a busy machine, with loans allowed in every other epoch of one run.

| µs for a fill | by lookups | by loans |
| --- | --- | --- |
| a feed, flat | 270 | 201 |
| a feed, with state | 263 | 199 |
| a page of comments, flat | 91 | 88 |
| a count, flat | 13 | 7 |

About 60 µs of the first three rows is one RocksDB seek, for the follows or comments of a cold key. The aims were 70, 35 and 3, and
**were missed**. What is left of a feed is half misses of the processor's cache, and half some twenty pieces of 2 to 5 µs.

## A miss copied 140 KB

`memmove` was 2 to 3% of the CPU, called from the connection's loop. A function that takes a future and awaits it holds it twice, so
its own future is twice the size. A fill passed through five of those (a timer, a budget, a meter, admission and the statement's
timeout), which made 19 KB of about 500 bytes. Each of the ten functions above it then copied that as it began. The innermost future
is now boxed, and the others are passed pinned.
