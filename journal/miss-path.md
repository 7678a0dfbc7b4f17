# One owner for each decision on the way of a miss

## The problem

Each stall that a benchmark had shown had been given a gate of its own. A miss met up to six, in two crates. "Keep this
key?" was decided in five places, three tables listed peers to avoid, and there were three ways to share a request.
[Mirrors](mirrors.md) would have added one more of each. And the simulator never made anything wait, because its clock
stands still while a task runs, so admission was tested only by its unit tests.

## What owns what

| decision | owner | it replaced |
| --- | --- | --- |
| whether a fill or an uncached read may start | `shard/src/service/admission.rs` | a turnstile there, two semaphores in the views, and one in the shard's service |
| whether a result, or a copy of one, gets memory | `view/src/keep/policy.rs` | conditions in the fill and in forwarding |
| which peers are slow or out of reach, and how long to wait for one | `shard/src/client/health.rs` | suspects, shunned owners and detours |
| sharing a request | `host/src/flights.rs` | the views' flights and the gatherer's list |

Moving the gates did not make them fewer: admission still has a limit for each of three scarce things. Maintenance still
remembers one step's lookups in a table of its own, since that is a memo and has no leader. In the simulator each piece
of admitted work now costs up to 4 ms in half of the seeds.

## How long to wait for an owner

A reader waited 250 ms for a silent owner, so one slow machine set everyone's p99. Once a fill is cheap anywhere, a few
round trips are enough. But a *slow key* must not be mistaken for a slow node, or every gateway that wants it fills it.

1. **The owner says "busy" in time, and is asked again.** Built first. If its fill ended between the two calls and was not
   kept, the second call filled the key again. A test that counts a miss's lookups caught that.
2. **The call stays open, and a late owner is pinged.** If the ping comes back promptly, the key is slow, and the reader
   waits on. Otherwise it fills the key itself. **Kept.** It costs a timer for each forwarded read, and on 40 machines 2 to
   3% of forwards caused a ping.

A late peer is then left alone for one such wait, and four times as long each time that it is late again. A flat second,
as before, would have shunned every peer all the time: at a thousand calls a second, some call is always late.

## Wrong guesses

- That patience could start at its least, 10 ms, and grow. On a network with a longer round trip the first calls were all
  late, and their keys were filled twice. It starts at its most.
- That the settled epoch is past a node's own only when the node is late, so that a reader need not wait at all. We removed
  that shortcut on suspicion while chasing two failing tests, and it was not their cause. A restarted node and its peers
  disagreed about who stood in for it, as they always had, and a new hash for owners had moved a key into the gap.
