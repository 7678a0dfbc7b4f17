# A node that was cut off answered from the past for ever, and stayed ready

**How it showed.** Fifteen seconds into a cut, a new connection to one of three nodes read a value that had been overwritten at its start, with a cache and without. `/readyz` was 200,
and a role that had been dropped could still log in. A stall of 160 ms was enough for a pool to miss its own write.

**Cause.** Writes stopped waiting for a silent node after a time, and only a warning told it so. The one node that could not hear the warning was the one that needed it.

**Fix.** [The lease](../lease.md). Three earlier fixes had each narrowed this (`p1`, `p5`, `x12`), and are gone with it.

**Siblings.** A node that had skipped epochs, or had just started, took its newest epoch to be settled, and so could acknowledge a write early. A statement that failed to bind
on a node that lacked some DDL gave `42P01`. The dashboard took the password of a role that had been dropped.

Our first version let any query without a table do without the lease, for the sake of health checks. That let through `to_regclass`, `nextval`, and a `SELECT 1` that fixed a transaction's snapshot.
Such a query must now bind against an empty catalog, call nothing that looks at one, and stand alone.

**Test.** `crates/sim/tests/sim/leases.rs`. The simulator's random runs and the history check's *Pools* now hold every read against every acknowledged write.

## It also held each miss for 1.5 s (a2)

A node that is cut off never hears which replicas are down, so it waited for all of them. A pool whose reads were 95% hits was soon full of such misses.
By default they are now refused before they begin. For a session that allows old answers, the node asks no key's owner, and gives replicas 50 ms (`shard/src/client/fetch.rs`).
Refusing at once would have been simpler, but when it is the sequencer that has stopped, the replicas are all within reach.
