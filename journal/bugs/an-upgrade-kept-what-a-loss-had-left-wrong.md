# An upgrade kept the indexes that an earlier loss had left wrong

**How it showed.** On five real nodes, `cad0be8` accepted a loss, and this version was then started on its directories. A cache counted 600 rows where a scan found 474, and 38 rows were not found by their `UNIQUE` column.
A backup carried those claims into a new cluster.

**Cause.** Indexes and claims are [made again after a loss](indexes-outlived-an-accepted-loss.md) that a shard has written off, and that version wrote none off. Its terms did not leap, and the empty entries
with which it padded a log are soon discarded, or are none. So nothing tells such a cluster from a sound one.

**Fix.** The catalog says whether this version vouches for what is derived from its rows, as it does from a new cluster's first table on (`schema/src/loss.rs`). A node that finds no such mark has every source renewed and every
`UNIQUE` mended, before it takes a client (`gateway/src/upgrade.rs`). A restore mends the claims of a backup without it. All sources are renewed, and not only indexes, since [a few functions have changed](an-earlier-log-was-replayed-by-new-functions.md).

Caches are now planned again only once the claims are mended, or their plans would do without every `UNIQUE` for good. Plans are not vouched for if a constraint fell into doubt while they were being made.

**Test.** `crates/sim/tests/sim/upgrades.rs`: `an_index_that_an_earlier_release_left_wrong_is_never_read` and `claims_that_an_earlier_release_left_wrong_are_never_read`. Its other tests are of sound clusters.
`crates/node/tests/backup/releases.rs`: `the_claims_in_an_earlier_releases_backup_are_mended`. The five real nodes now agree with their scans from their first answer on.

**Cost.** Once, at the upgrade, nodes take no clients until that is done, or for ten seconds. If it takes longer, reads run without caches and indexes, and statements that need a `UNIQUE` get `40001`.
Five nodes of a debug build, on three busy cores, served after 1.2 s with 600 rows, as before, and after 8 s with 200,000. The mark is an entry of an existing map, so no format changes.
