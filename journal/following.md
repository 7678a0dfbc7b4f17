# In front of an existing PostgreSQL

**The problem.** Of 20 unmodified apps, ORMs and migration tools, two ran on Tributary's own tables. Nearly every blocker was DDL, a catalog
query or a write, while almost all their `SELECT`s could already be bound. And a team that wants to delete its cache is not asking to replace
its database. [The guide](../docs/follow.md) says what was built. This says why. Figures are single runs on a busy machine.

## What a session has to remember

| option | why not, or why |
| --- | --- |
| An epoch and a log position, learned on the session's connection after each commit | A round trip for every write, a position for every epoch on every node, and tokens that must name the server's history. |
| **An epoch, and the time when it last heard from PostgreSQL** | A *barrier* asks the follower for an epoch that shows all that is committed by now. Any barrier asked later than that time will do, so sessions share them, and only the follower knows of log positions. |

The first design was the one that we expected to build. The second also gave the rest for nothing:

- **A bound that needs no follower.** Each node asks five times a second, and each answer is a lease of one second. A direct `REVOKE` binds
  within a second even if the follower is dead, because a node without a lease relays. Likewise a commit's reply that has waited a second in
  vain may go, since every lease from before it has ended.
- **Notifications.** A listener that is told of a commit has heard from PostgreSQL, so its next read shows that commit.

The lease conflicts with serving while PostgreSQL is down. So a late node pings PostgreSQL, and serves old answers only if that fails and
[every node agrees](bugs/x40-caches-lacked-acknowledged-commits.md).

**The aim of a barrier** is where the log ended. The flushed position would be cheaper, but a commit with `synchronous_commit = off` is visible
before it is flushed. The inserted position is right, but the stream may never reach it, so after a millisecond the follower commits an empty message.

**A wrong guess** was that reading that position at the start of each round would cost a write about one and a half rounds. It cost three: by then
the log had grown past what had arrived, which took another round. Reading it while the previous write is under way took a relayed insert from 36
to 20 ms under 14,000 others a second, and from 14 to 10.5 ms under 1,000. With no others it takes 4 ms.

## Never going back

A relayed read may show more than the caches have. For an uncached read and then a cached one:

| option | quiet | 2,400 TPC-B a second | |
| --- | --- | --- | --- |
| **Wait for a barrier** | 0.7 ms | 20 ms | the default |
| Do not wait | 0.2 ms | 0.6 ms | `monotonic_reads = off`; it breaks promise 3 |
| Relay the second read too | | | It makes the session newer again, so a busy one never returns to the caches. Used only after 100 ms. |
| Answer uncached reads here | | | **Not built.** It needs copies of tables that no cache reads, and of PostgreSQL's indexes, or it scans. It is the way to remove the wait. |

It can break the other way too: a commit is in the stream before PostgreSQL's snapshots show it, for as long as a synchronous standby takes. The
follower applies only what its last snapshot shows. A test holds a commit in that state.

## When the caches fall behind

Quillhouse, with 384 connections to a PostgreSQL of two cores and no indexes, showed three faults at once. In most runs it fell from 50,000 reads a second to 460 or fewer.

**It never came back.** A barrier was slow, so after 100 ms every session sent its query upstream. Those took seconds each, which starved the stream, so every later barrier was slow too.

| option | |
| --- | --- |
| Always wait for the caches | A dead follower would stop all reads for a second or two, though PostgreSQL is idle. |
| A fixed limit on such reads | Too few for cheap queries in a long outage, or too many for costly ones. |
| **Start with two, and let each quick one make room for two** | Cheap queries get their full rate within a few round trips, and costly ones stay at two (`relay/spillway.rs`). |

Our first version let a read go after a second, room or not. That collapsed in the same way, a second later.

**It gave 23 answers that lacked another connection's write.** We found two ways for that to happen, and did not learn which it was.

- A PostgreSQL that was too busy to answer a ping, or any session, for a second counted as gone, and old answers were served. Its machine still takes a connection, so that is now tried too.
- A write does not wait once its node is 1.5 s behind, because then all leases should have ended. But the lag was read once, before the wait, and a node asked for one renewal at a time,
  so with a follower that was slow and not dead, nodes could be 0.9 s apart. Renewals now overlap, the lag is read again, and a node whose lease has ended stays out for 0.4 s after its next one.
  With the stream stopped again and again for up to 2.2 s, 1,755 reads through a pool then all showed the write before them, 158 of them from a cache.
  That still failed for a node that alone was behind, so [a register of leases](bugs/x40-caches-lacked-acknowledged-commits.md) has replaced both the 1.5 s and the 0.4 s.

## Definitions

The stream has no DDL, and event triggers need a superuser. It does describe a table again before its next row, so we first thought of reading the
catalogs only then. That is wrong: `ALTER … TYPE int USING n * 10` sends no row, and a join would show a later write to another table beside the old
values. So a fingerprint of the catalogs' `xmin`s is read before every write, in the statement that reads the snapshot. While nothing commits, only the
snapshot is read.

The stream names columns and does not number them, so a row from before a migration is matched with a definition that the follower has seen. If none
or several fit, the table is copied again. **Copying again is the one remedy** for a rewrite, a truncation, a huge transaction, a row that does not
fit and a lost slot. It is wasteful for a million changes to a far larger table. Applying those in pieces would need the table out of use just the same, and a
position inside a transaction.

## Copying a table while the stream runs

| option | |
| --- | --- |
| A slot's exported snapshot | It is only for a new slot, and tables are added one at a time. |
| Chunks by key, between watermarks | It needs no memory, but an update that leaves a large value unsent cannot be applied to a row that has not been copied yet. |
| Hold the slot back, and read the stream again | All other caches would be late meanwhile. |
| **An ordinary snapshot, and a backlog filtered by transaction id** | Simple and exact. The backlog is in memory, which limits how large a busy table can be. |

## Privileges

Repeating PostgreSQL's rules would mean ACLs, inheritance, `search_path`, temporary tables and `SET ROLE`, in every version. Instead one query on the session's
own connection asks which tables it may read under their bare names, and for the settings that change an answer. It is asked again after a new catalog, and
after anything relayed. A role with only some columns is relayed.

At first it was asked again only after a statement whose words might change the session. That was wrong: a trigger, a view, a default or an operator can set the
role, a commit can fire such a trigger, and a rollback undoes it. PostgreSQL reports no change of role. Searching the catalogs for whatever could do so would save
a round trip, but one omission would show a role another's rows.

An operator or a cast of the database's own, or a revoked built-in function, could be judged exactly only by repeating PostgreSQL's resolution of types.
So an operator counts wherever its symbol appears, which leaves caches in use beside `pg_trgm`. The other two are rare, and take every cache out of use.
Noticing a revocation means scanning `pg_proc` before each write, which took the fingerprint from 0.3 to 0.7 ms.

A superuser can also redefine what is built in. We have no list of what each version ships, but a row that `initdb` wrote keeps its `xmin`, so a later
one marks a change, and takes every cache out of use. A grant rewrites a function's row too, and must not do that for good. So a compiled-in function with
grants of its own is trusted, which leaves one gap: such a function that is also renamed.

A few types that we lack are held as their text. They have a stand-in type that a cast to text changes, because the binder drops casts that change no
value, and a type's cast to text need not be how it prints.

## Queries that write

`SELECT * FROM a_view` can write, and PostgreSQL's reply does not say so. Its reply has to be held like any commit's, or a pool misses its own write.

| option | |
| --- | --- |
| Judge by the words | What we had. It misses views, policies, operators, domains and overloaded names. |
| Search the catalogs for whatever could write | One omission is a wrong answer, and a node hears of a new view up to a second late. |
| Hold every relayed read for a barrier | Tens of milliseconds for each read of a busy database. |
| Ask afterwards | Once a transaction has ended, nothing says whether it had an id. |
| Run reads `READ ONLY`, and again if that fails | The client may already have been sent rows and notices. |
| A function call message, which needs no parsing | It ends the transaction with a reply of its own, and is skipped after an error, so its replies are ambiguous. |
| **A witness: one more statement before the `Sync`** | It asks for the transaction's id, in the same round trip. |

A simple query commits before anything can follow it. Adding to its text would change its errors, so it is sent as `Parse`, `Bind` and `Execute` instead.
Wherever no witness can go, as after `FETCH` or among several statements, the batch is taken to have written. So the scanner now only saves work.

## The relay

A batch is answered here whole, or relayed whole. So a cached read that fails for any reason is simply sent upstream, and no error has to be imitated. Statements are
classified by a scanner and not by the parser, and an unknown function may do anything. Named statements are always prepared upstream, since SQL can use or free
them; only the unnamed one and `BEGIN` are withheld, so that drivers which send them with every query still get hits.

PostgreSQL fixes the types of a statement's parameters when it is prepared, and keeps them when a column's type changes. We compared only the result's columns, so after
`ALTER … TYPE` the same four bytes could be an integer there and a date here. A statement is now served only once a `Describe` of ours has shown the same types.

`postgres-protocol` does the logins. The one published client for the replication protocol that we found brings its own sockets, and leaves the rows undecoded.

## What the history check found

It found no wrong answer from a cache. It did find:

- After a cut of seven seconds, statements hung for thirteen, because TCP backs off. A connection now fails after five seconds of silence from PostgreSQL's
  machine. Linux counts a full window as silence, so that is switched off while much has been sent.
- Writes took 2.02 s to resume after the follower was paused, where the limit is 2. A barrier waited out its whole second on the paused node after another had taken over.
- With that fixed the worst was 1.97 s, since a write that began just before the takeover could still wait its whole second. No write now waits beyond a lag of 1.5 s, when
  a stopped follower has let every lease end.
- `CREATE CACHE IF NOT EXISTS` failed on a node that had not yet heard of the cache.
- In one run, 23 statements hung on a node whose process took seven seconds to end after `kill -9`. The last thread of a process frees its memory, and only then closes its
  sockets, and the last is the one of lowest priority: RocksDB's compaction, at nice 19. A test program of 500 MB on a busy core held its sockets for 11 s with one such thread, 1.4 s
  at nice 10, and 0.2 s with none. Compaction now runs at nice 10, like our other background work. That fits all that we saw, though the run itself could not be repeated.
- A mistake of its own. It mixed `SERIALIZABLE` with `FOR UPDATE` at `READ COMMITTED`, and lost increments. Two `psql` sessions lose the same one on PostgreSQL alone.

The third mixed run (`--seconds 420 --seed 2 --huge-rows 300000`) kept every promise, with writes resuming within 1.66 s, but broke `Enough`: a node whose
clock was moved for three seconds did not read it meanwhile. A node that relays never reads its wall clock except to log, so the check now has
a client that asks each node for the time.

Its logs also showed the turn going back to a node as soon as it returned, which restarted any copy. A follower now stays.

A fourth run, made once at `931fbde` (`--follow --fault mixed --seconds 300 --seed 7301 --huge-rows 300000`), kept every promise through 39 faults, `Enough` among them.
It had 269,556 acknowledged writes and 554,784 cached reads. Writes showed in 47 ms at p99, and resumed within 1.46 s.

An independent review found that making every rival `SERIALIZABLE` was right, but left none that locks at `READ COMMITTED`, where the relay withholds `BEGIN`.
A second counter is now incremented only in that way.

With all that fixed, a fifth run (`--seconds 420 --seed 1601 --huge-rows 300000`) kept every promise through 30 faults, on an overloaded machine.
It had 269,105 acknowledged writes, 400,167 cached reads and 19,436 locked increments. Writes resumed within 1.47 s. A sixth, on five nodes
(`--seconds 360 --seed 1618`), kept every promise through 14.

A later run of `cut-postgres` broke `Heals`: two minutes after the cut, a table was still "being copied". PostgreSQL's log of running transactions showed one from the moment
of the cut that never ended. A node had given its connection up, and the reset was lost with everything else, so PostgreSQL would have kept the session and its locks for two hours.
A copy waits for every older transaction. Short runs had passed because they ended before any table needed copying. Every session now starts with settings that have PostgreSQL
probe a silent connection after five seconds. With them, a run of seven cuts healed from each.

## Keeping up

Three nodes of one core fell behind at 38,000 single-row inserts a second, and at half of that a write took 89 and 236 ms to show at p99. We expected the cure to be
pipelining: writing the next batch before the last has committed. A profile said otherwise. At the full rate the follower's core was 95% busy, so there was no idle time to win
back. Nor could two batches overlap much, since each locks the position and the hot keys until its outcome is logged. So that was not built.

A round takes a fixed time, plus some for each row, and a write waits for about two rounds. With 19,000 to 20,000 inserts a second:

| change | a write shows in, at the median and at p99 | |
| --- | --- | --- |
| None | 25 and 59 ms | Each replica spent 19 µs applying a row. |
| The measuring client on a quiet core | 18 and 26 | So much of the tail had been the client's own. |
| No spacing between epochs | 15 and 45 | More rounds, which filled the cores. Not taken. |
| **The outcome stores what the prepare derived** | 20 and 32 | No gain that shows here. Reading and deriving twice had been a fifth of applying, and the nodes now kept up with 39,000 a second. |
| All later changes, twelve shards | 19 and 36; then 28 and 73 | The second is after a burst at the full rate, with 600,000 rows stored. |
| **The same with one shard** | 13 and 43; then 18 and 35 | A batch is then one log entry, with no votes. |

These are single runs of a few seconds, whose p99s differ by a factor of two. Several shards for each node exist to spread many writers' work, and here there is one writer.
So `cluster up --follow` makes only enough for every node to hold a replica. They still split as they grow. The price is one thread for each node to apply rows, which we have
not measured on nodes of many cores.

While no barrier waits, rounds are now 10 ms apart, since each costs PostgreSQL about a millisecond to read its catalogs. Half of that is looking for altered built-ins, which could be
done less often if they were allowed a longer bound.

What is left at 40,000 a second is mostly PostgreSQL's: its sender ran for 59% of the time and waited for a core for 40%. A loop inside the server commits 67,000 a second, which is
too many for one-core nodes too.
