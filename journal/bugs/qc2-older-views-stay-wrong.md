# Views that `6b053e90` bound wrongly stayed wrong (qc2, qc7)

- **Found by:** an outside test of the upgrade.
- **How it showed:** After the upgrade, a view whose `WITH RECURSIVE` names a later query of its list went on reading a table of that name. One with `LIMIT ALL` or `AS MATERIALIZED` still let a condition split its groups. A restore changed neither.
- **Cause:** A view is stored bound, and nothing bound its text again. At first the only remedy was a step in the changelog.
- **Fix:** Before a node serves anyone, and in a restore, each view with `WITH` or `ALL` is bound again from its text (`sql/src/ddl/rebind.rs`). The new one is taken if it has other fences, or names fewer relations, or reads a view that was mended. One whose text cannot be bound stays, and the log names it.
- **Rejected:** A mark in the catalog would save the look at each start, but `8c35c5ac` has already marked such catalogs as planned, and a new field changes a stored type. Comparing the bound queries as caches are matched was tried first. Random views showed that some right ones no longer match themselves once a table has gained a column, so a mere restart would have outdated their caches.
- **Test:** `a_view_that_an_earlier_release_misread_…` in `node/tests/backup/releases.rs`. They make such views by hiding the words in comments, and first check that the answers are wrong. `sql/tests/sql/definitions.rs` checks that no right view is touched, after random changes of its tables.
- **Cost:** Each start binds those views once. A cache over a mended view is outdated, as after `CREATE OR REPLACE VIEW`.
