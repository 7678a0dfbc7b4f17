# One log for each source key, and a cursor for each reader

**Problem.** A reader can be behind a key's changes in five ways, and each had its own store and its own rules for waiting and giving up. A parked result kept a copy of every change. A crowd kept a log. A late
pull was a *debt*, with a claim for each reader and a payment. A newcomer's *arrears* could be late or lost by themselves. A late cell kept a third copy. `bbb366f` has all of them.
Cheap results, shared subplans and watching clients would each have added another.

**Choice.** `view/src/maintain/feed.rs` has one log for each key that somebody is behind on. A late or failed pull is a *hole* in it. A reader has only cursors, and asks one question: is what follows known, not yet known,
or gone? The feed does no I/O, so a test drives it against a list of every change.

| was | is |
| --- | --- |
| a parked result's backlog | its cursors. A change is held and charged once, however many are behind it |
| a crowd's log | the same log, with cursors that do not pin it, and a bounded tail |
| a debt, its claims and its payment | a hole, and the delivery that fills it |
| a lost key | a hole that stays |
| a late cell's changes | its cursors |

**Arrears keep logs of their own.** The first plan was to extend a key's log backward for a newcomer. That has to know which part of the log can be trusted: a source may have been out of use meanwhile, and
another source's key may have the same hash. A late or lost pull for one newcomer would also have made holes in front of other readers' cursors. So each step's arrears are a *run* with separate logs, which go with its newcomers' cursors.

**Members of a crowd never pin.** In a first draft they did, once a job had brought them back. But nobody visits a member when its key changes, so nothing would have told the scheduler how long the log had grown, and one forgotten member could
have pushed other results out of memory. For the same reason a result lets go of its cursor when it stops reading a key.

**Considered: a linked list**, with a cursor as a reference to a node, which frees itself. It needs no pins, but its memory is known only as it is dropped, and a crowd's bounded tail needs trimming anyway.

**What changed in behaviour.** A crowd whose pull is late by over 200 ms used to lose all its members. They now wait like any other reader. A newcomer that is already exact at the end of a step is no longer evicted for a key that the step lost.

**What it gains by itself.** No speed, and it was not timed. The simulator's tests were the oracle, unchanged. Still to do: `arrears.rs` holds the rules for which cells a newcomer may make wait, and the maintainer's files still import each other.

**Who tried to break it.** Someone else read the feed, the step, the scheduler and late cells against `bbb366f`, for a change that is lost or taken twice: a key that a job drops or takes up while it is away, a newcomer
with arrears, a hole under a crowd, and a trim beside a pin. That found nothing. It was a reading, with no new runs.
