# Unique indexes that are partial, or on expressions

**The problem.** `UNIQUE (lower(email))` and `UNIQUE (…) WHERE deleted_at IS NULL` are in many apps' first migrations, and both were refused.

| option | for | against |
| --- | --- | --- |
| A hidden column that holds the value, with a plain `UNIQUE` | Claims stay as they are | Every write must compute it, and adding one rewrites the table. |
| **A formula on the `Unique`** | Only the one function that makes a row's claim changes | Each user of `columns` had to be read: are they a key, or just what decides the claim? |

Only the second was built. `columns` are all that the formula reads, so pinning a row and noticing an update work as before. Whoever needs a key asks `plain_key`: foreign keys, orderings, the caches' planner, and updates that go by a claim.

- **A formula cannot fail,** so making a claim cannot. That leaves out arithmetic and casts from text. To take those, the claim has to return the error, and the index's own check cannot share its name with the constraint.
  `||` and `->>` were refused at first too, and need not have been. A stored `jsonb` always has parts, and `||` fails only for length, which a claim checks once it is made. Four joined values at most keep that bounded.
- A lookup or an `ON CONFLICT` uses the index only if it has each of its conditions, written the same way. PostgreSQL also proves some that are implied.
- A `Unique` without a formula is stored as the same bytes as before.

`node/tests/fuzz/uniques.rs` compares 600 random writes with PostgreSQL, on one node and from one session. A separate run of 4,500 statements and nine racing writers found no duplicate and no stale claim.
It found that PostgreSQL takes every index that fits an `ON CONFLICT`. So an index of all rows now comes before a partial one, and several partial ones are refused.
