# Telling clients of changes

An app had to poll to learn that a page had changed. `WATCH CACHE` has to tell it instead, and never leave out the last change.

## What a watch rests on

Only the third of these was built. The others were rejected by argument, and have no figures.

| option | why not |
| --- | --- |
| Pin the key's result, and notify from its step | A result may be parked, stale, evicted, a memo or on another node, and a count changes in a shared cell without any step. Each would need a hook, and pinned results would escape the budget. |
| Notify whenever a frame names a source key that was read | Every vote changes the one source key of a ranking, so all of its watchers would read again at every epoch. The keys have to be found again anyway. |
| Remember those keys and a hash of the answer, and fill again when one is named | It costs a fill for each change, where a step would cost a delta. |

The third needs nothing of the maintainer, so eviction, ownership and cache nodes need no code, and no write waits for it.

## Equal hashes are not enough

The first design told clients only if the hash differed. But an answer may go from A to B and back between two fills, and a client that read B
would keep it for good. So a key is filled at the very epoch that first touched it. If a second has touched it by then, its clients are told whatever the answer is.

The clock has the same trap: a row can come and go between two polls. So each fill shows how long the clock leaves its answer alone, from 125 ms to 32 s,
and the next comes before that has run out. If it does not, clients are told.

In front of a PostgreSQL, commits that are applied together and cancel out make no notice, so [relayed reads are noted](bugs/k41-a-watcher-missed-commits-that-cancelled-out.md).

## Smaller choices

- News waits until its epoch has settled, as a write's reply does, so that an app which ignores the token still reads the change.
- The error that ends a watch ends the connection. Drivers have no place for another kind of error on an idle one.
- A lapse of the 250 ms lease ends nothing, since no frame is missed. Watches end when reads would be refused.

## The planted bug

`watch-deaf-while-looking` ignores the frames that arrive during a fill, for keys that the fill is the first to read. Forty bursts of random writes
did not catch it: the read that follows a notification usually shows the missed change too. It takes a first write that changes what is read but not the answer,
so the simulator has a story of just that.
