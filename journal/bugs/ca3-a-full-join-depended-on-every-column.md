# A `FULL JOIN` depended on every column, and `OFFSET` spared numbers (ca3, and two stories of ad23)

**Found by** an outside review of caches, and one of the admitted limits.

**How it showed.** `ADD COLUMN` made such a cache `outdated`, and `DROP COLUMN … CASCADE` dropped such a view though it did not name the column. `nextval` was not called for the rows that `OFFSET` skips.

**Cause.** A full join is bound as a left join and the unmatched rows, for which it lists all columns. The select list stood above the offset.

**Fix.** Matching and lineage look only at the left join, where the rest is just what the binder makes of that. A select list with an effect stands beneath its offset.

**Test.** `crates/node/tests/fuzz/alike/definitions.sql`.

**Cost.** Matching a full join copies its sides once, when the statement is prepared.
