# A numeric that is NaN

**The problem.** `'NaN'::numeric` was refused, so a load from a data frame failed at its first missing number. In a followed PostgreSQL, one NaN kept its column out of all caches.

The value itself was easy: a `Numeric` without a decimal, which rows store as its text and keys as an exponent that no number has. A `Sum` counts it among its scales, so it can be removed again. No stored type changed.

The hard part was money. A cached `sum` of a `numeric(p, s)` is a tally of whole units, in which a NaN would have counted as 0.

| option | why, or why not |
| --- | --- |
| Refuse NaN in such columns | Those are the columns that a data frame fills. |
| A unit count that no number has | Sums of real numbers could reach it, and stored plans would still multiply it out. |
| **One more sum in the tally, which counts the NaNs** | Chosen. Each write to such a table evaluates one more comparison, which was not measured. |

The first two are *reasoned*. Stored plans lack the count, so `PLANNER` rose to 2. Of the plans of 1, only those with such a tally are made again. Planning them all again could have rebuilt the indexes of a whole site for nothing.

## Checked

- `fuzz/alike/nans.sql` and the value crate's comparison with PostgreSQL 15 are in the suite.
- Once, the query tester ran with NaN among its numerics: 11,956 cached queries and 248,187 reads. No answer differed. It stays out of that tester, whose queries may not fail, as a cast of NaN to an integer does.
  One query got a needless `42P10`, as it did before: `SELECT DISTINCT` of a subquery that reads a limited `WITH` query, and is repeated in `ORDER BY`.
- Once, the survey of releases ran with NaN against PostgreSQL 13, 15 and 18. Release 13 reads a binary NaN that has a weight as 0, so such a one is refused.
  The new value also shifted the survey's sample onto `min(0.000, 0)`, a [known difference](../crates/sql/README.md#what-differs) that failed it on all three. The survey's values are as they were.
- By hand, a cluster with a cached sum was upgraded from the build before, and then took a NaN, on own tables and in front of a PostgreSQL.

Infinite numerics are still refused. They would need the same count twice more, and PostgreSQL 13 lacks them.
