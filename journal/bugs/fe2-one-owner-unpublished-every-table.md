# One table's owner got every table unpublished (fe2)

- **Found by:** a test of the fix for re2.
- **How it showed:** a guest locked its own table and sent `SET UNLOGGED`, and the whole publication was dropped.
- **Cause:** that was the only way past the lock, and nobody asked whose the other tables were. Tables were also spared by their bare names, so a namesake in the guest's schema took another's out.
- **Fix:** the publication is dropped only for a role that could drop all its tables, and tables are spared by oid. Any other role's table is spared at its transaction's first `ALTER TABLE`.
  That guess had [two bugs of its own](fh9-a-tables-owner-could-not-unpublish-it.md), and has been replaced.
- **Test:** `the_owner_of_one_table_gets_no_other_unpublished`.
- **Cost:** such a role's table is copied again after any `ALTER TABLE` in a transaction.
