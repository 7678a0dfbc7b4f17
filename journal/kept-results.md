# Keeping PostgreSQL's own replies

**The problem.** Recorded apps spend much of PostgreSQL's time on queries that the dataflow cannot do: ordering by a collation, row security, recursion, other schemas.
With every suggested cache pasted in, the median of six apps saved 37% of PostgreSQL's CPU.

**What was built.** PostgreSQL computes such a miss on the client's own connection. The node keeps the reply with the *signs* of the rows that it may depend on: hashes of a table, a column and a value.
The follower turns each commit into signs too, and a match ends the result. [The manual](../docs/kept.md) has the rules.

## The choices

Only the chosen options were built. The others are reasoned.

**How a node learns of commits.**

| option | for | against |
| --- | --- | --- |
| Write the signs to a hidden table, so that they come with epochs | no new lease | a Raft write for each commit to a table that has no copy |
| Announce every cut, and give each result, session and token a snapshot | one notion of time | a query of PostgreSQL for each commit, and new floors everywhere |
| **Tell nodes as a commit arrives, and apply nothing until they have heard** | Ending a result early is never wrong, so it needs no cut. A result that survives is right at the newest epoch, so barriers and tokens did not change. | The follower talks to every node. One that stalls holds it up for 0.4 s, once. |

**The fill's snapshot.** `REPEATABLE READ` would give the query and the *scout*, which finds its rows' keys, one snapshot. But it cannot be had inside a client's transaction, and a table that is rewritten between that snapshot and its lock looks empty.
So the snapshot is taken first, at `READ COMMITTED`, and any commit beyond it that matches ends the result. Only a query of a table with no key uses `REPEATABLE READ`, and its reply waits for a later cut.

**Literals.** An app that writes values into its text would log a tree for each value. So literals are lifted into parameters for the study, and the fill runs the text as it came. One app's 637 texts needed 80 trees on three nodes.

**What comes and goes.** The follower's stamps are sums of `xmin`s. A policy that is made and dropped between two probes leaves them as they were, and a result that was filled meanwhile would show a role the wrong rows for good.
Each fill therefore reads a *landmark*, which must equal one that was read on both sides of a probe. That [missed a table](bugs/a-result-was-kept-from-a-table-that-briefly-hid-another.md) that was renamed and renamed back.

**Tables with no key.** Hashing `ctid` and `xmin` takes a `SELECT`, and planning one can run a function of the table's owner as Tributary's role. So each cut reads them by `COPY`, and compares contents.

**`set_config(…, true)`** is itself a kept result, whose scout says what it sets. PostgreSQL has then accepted that very call from that role, and no rule about names or rights is repeated here.

## Figures

Percent of PostgreSQL's CPU that six recorded apps saved, with nothing pasted, on three nodes and beside 1,000 writes a second. No answer was wrong in any run.
These are single runs of a lightly optimised build, on three cores of a machine that was compiling, so waits are not given.

| app | kept results alone, before recursions and keyless tables were followed | with those, and automatic caches | the same after a minute's warming, and not 15 s |
| --- | --- | --- | --- |
| a help desk, on Prisma | 96 | | |
| Gitea | 80 | 77 | |
| a help desk, on SQLAlchemy | 54 | 56 | |
| Spirit | 12 | | 92 |
| queries like Lobsters' | 6 | 90 | |
| Redmine | 3 | 40 | 94 |

- Spirit counts each view in the row that its lists read, so their results end at once. Only a native cache helps there.
- Half of the Lobsters-like time is one recursive query, which depended on all comments until the scout followed the recursion.
- Nine of Redmine's tables have no key. After 15 s it is still warming up: its first pass cost PostgreSQL three times what it does alone.
- Each SQLAlchemy page reads `now()` in a transaction, so its `BEGIN` and `COMMIT` must reach PostgreSQL. Its whole page takes only 0.3 ms there.
- Following took 18 to 47% of a core, where the aim is under 20%.

All six were then run on eight quieter cores, three of them the nodes', with the usual 15 s of warming and the same kind of build:

| app | saved, % | median wait, over PostgreSQL's alone | following, % of a core |
| --- | --- | --- | --- |
| Prisma | 100 | 0.25 | 17 |
| like Lobsters | 99 | 0.48 | 18 |
| Gitea | 84 | 0.49 | 27 |
| Spirit | 83 | 0.52 | 32 |
| Redmine | 51 | 1.49 | 42 |
| SQLAlchemy | 49 | 2.75 | 15 |

The aims were 85% for the median app, 70% for all but one, and no longer wait for any. All three were missed.

## What went wrong

- Stamping 45 watched tables added 1.1 ms to each check. Their own rows are now read only when PostgreSQL has parsed again a statement that names them.
- The question about a shape's functions and tables took 7.5 ms. Prepared, and asked only of the columns that matter, it takes 1.2.
- The history check first sent half of all cached reads as kept ones. Its tables change so often that 3% of those were hits, and each miss sent the next native read to PostgreSQL too. Kept results now have readers of their own.
- That check did not catch a planted bug in which a fill ignores a commit that it has already heard of, since the next commit ends the result anyway. Only a unit test covers that race.
- PostgreSQL 13 refused the scout's interval of 3,600,000,000 microseconds, so such a query was always relayed there.

**Tests.** `crates/tributary/tests/process/follow/kept/`, and the history check with `--follow --kept`, which caught the planted bug `kept-floor-ignored` in nine runs of ten. `scripts/test` does not run that mode: on three busy cores it often has too few native hits for its own measure of effort. The simulator does not cover following.
