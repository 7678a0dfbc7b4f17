# A dead node's advisory locks stopped writes to its tables

**How it showed.** A node that led a shard and had any advisory lock there was killed. Blind writes to other rows of the tables that it had
lately locked stopped for 4.6 s, and for 1.6 s if it had no advisory lock. The history check saw it as a breach of Resumes.

**Cause.** One [tenancy](../row-locks.md) covered both kinds of lock, so rows waited out the lease that only advisory locks need.
And a new leader counted its second of silence from the start, although the node had been silent for the whole election.

**Fix.** A node has one tenancy for each kind, and a write's pass names both. A new leader gives a node that is down 0.2 s to claim its rows.
Any time is safe there, since the end of a tenancy is in the log before the next holder's write. Advisory locks get the whole lease again, as they must.

| option | why not |
| --- | --- |
| End the one tenancy early, and keep only its advisory names fenced | A pause of a second would end every session that has an advisory lock. |
| End only its rows, and number their generations | It needs a new stored field, and new cases in claims and passes. Two tenancies behave as two shards always did. |

**Tests.** `crates/sim/tests/sim/tenancies.rs`: `a_dead_nodes_advisory_locks_hold_up_no_rows`, `a_pause_that_costs_a_node_its_rows_leaves_it_its_advisory_locks`.
