# Views that `6b053e90` bound wrongly stay wrong (qc2, qc7; open)

- **Found by:** an outside test of the upgrade.
- **How it showed:** After the upgrade, a view whose `WITH RECURSIVE` names a later query of its list went on reading a table of that name. One with `LIMIT ALL` still let a condition split its groups. A restore changed neither.
- **Cause:** A view is stored bound, and nothing binds its text again.
- **Fix:** None was built. The changelog has a step that makes such views again, with `CASCADE`, since `CREATE OR REPLACE` is refused while another view reads one (qc7).
- **Test:** None in the project, since it needs the earlier program.
- **Cost:** None.
