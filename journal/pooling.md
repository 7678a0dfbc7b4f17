# Pooling by transaction

**It has since been [deleted](bugs/po2-shared-backends-leaked-and-lost-state.md).** The last commit that has it is `6b053e90`.

**Problem.** Each client had its own backend, so with PostgreSQL's defaults the 96th was refused. The last commit without a pool is `24cd450d`.
Pooling is on by default, so it must not change what a program means. PgBouncer's transaction mode does: it loses `SET`, `LISTEN` and advisory locks silently.

## Decisions

**A session keeps its backend until another needs it.** Returning it after each transaction would make every deployment pay for handovers, and meet their limits.

**The default size is what PostgreSQL has room for,** less a reserve, as each login finds it. A fixed share for each node was rejected: 60 clients on one node of three work today, and would have had 25 backends.

**Logins go beyond the size, and a backend is closed afterwards.** Closing one first would let wrong passwords drain a pool, which under SCRAM cannot refill itself.

**State is read from PostgreSQL, and not tracked from statements.** Rollbacks, functions and triggers are then right with no rule of ours. Listing settings and locks is slow,
so it is skipped when neither the session's statements nor code that they can reach has a word that could change state (`survey.rs`; a survey took 7 to 9 ms on a cold backend with five extensions).
A survey that is up to a second old would miss a function made and called within that second. So each handover waits for a stamp of all functions, and those that wait together share one.

**Statements keep the client's names.** Renaming them by their text, as PgBouncer does, shares plans between clients whose names differ, but `DEALLOCATE`, `EXECUTE` and the error for a duplicate must then be imitated.
Here a backend gets a stub for each name, and the statement at its first use. The cost is a parse after each move, unless the last session had the same statement under the same name.

**A custom setting cannot be undefined,** and reads `''` where a fresh session has null. A policy can tell those apart. So a backend goes only to a session that has all its custom settings.
A session that lacks one gets a new backend if the node has the password, and is pinned otherwise. If it was parked before then, it may find none, and is ended.

**`currval` cannot be moved.** Pinning every writer would leave nothing to pool. Writers keep their backends until the queue first stands still, and for good once their family has named `currval` or `lastval`.

**Clients get a cancel key of the node's.** With PostgreSQL's own, a cancellation could hit whichever session has that backend now. One that cannot reach the session's node is now lost.

## Wrong guesses

- The survey's SQL was ambiguous on PostgreSQL 15, so every session was pinned. Tests with `trust` passed anyway, since the node opened more backends. Most now use SCRAM.
- Only sessions that were sure to be movable were asked to shed a surplus. Two that had each run a `SET` then kept two backends for ever.
- A session was judged only by the code that exists when it moves. A setting made by a function that had since been dropped would have gone to the next session. A changed stamp now forces a listing and a reset.
- A session's cancellations were aimed at its backend only after its first move, so most went nowhere. Three older tests hung.
- A new session could be parked, and its backend closed, just before another's first custom setting was found. It then had none that suited it, in 4 runs of 10. Naming one now warns the family at once.
- A count of free connections was added to the node's backends as of a later moment. In a burst of logins, PostgreSQL refused one in 1 run of 10.
- Waiting for a backend did not count against `statement_timeout`, and the history check found statements a second late.

## Figures

One run each of `pgbench -S`, with the pooler on one core and no caches. Tributary was an optimised build with no profile, from before the last three fixes, and before every handover had a reset.

| | clients | statements a second | of a core | all logged in |
| --- | --- | --- | --- | --- |
| PgBouncer, Debian's, 50 backends | 5,000 | 39,100 | 88% | 1.9 s |
| Tributary, `--pool 50` | 5,000 | 22,700 | 87% | 15.7 s |
| Tributary, `--pool 50` | 50 | 34,400 | 84% | |

So the aim, PgBouncer's rate for each core, is missed: we have 59% of it. It has not been profiled.

## Known gaps

- The name of a custom setting is missed if only a function has it, and that is dropped before any survey. The value is then lost at a move.
- A function that is made, called and dropped between two moves of one session leaves the stamp as it was. So a session that has had its backend for 100 ms is always listed. After a shorter stay, what such a function set is lost. It reaches no other session, since a backend is reset at every handover, at the cost of a round trip.
- An unnamed statement is not moved if the `Parse` that should have replaced it was skipped. A `Bind` of it then fails.
- `tributary-check --seconds 10 --follow --pool 12 --fault restart-postgres --seed 0` breaks no promise, but does too little to tell: it set 33 tokens, of 50 needed. With `--kept --fault kill --seed 1`, 8 runs of 11 passed, and the others set 44 to 48. So neither is among the tests.
- A move in the simulator is not tested, since following is not simulated. The history check has `--pool`.
