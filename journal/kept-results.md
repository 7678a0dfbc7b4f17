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
Each fill therefore reads a *landmark*, which must equal one that was read on both sides of a probe. It misses a table that is renamed to hide another and renamed back, straight in PostgreSQL, within a tenth of a second.

**Tables with no key.** Hashing `ctid` and `xmin` takes a `SELECT`, and planning one can run a function of the table's owner as Tributary's role. So each cut reads them by `COPY`, and compares contents.

**`set_config(…, true)`** is itself a kept result, whose scout says what it sets. PostgreSQL has then accepted that very call from that role, and no rule about names or rights is repeated here.
