# Small statements about sequences, DDL and settings were silently unlike PostgreSQL

**How it showed.** Numbers came twice after `setval`, and sequences passed their ranges. `DROP TABLE` ignored another
database's name. `DROP CONSTRAINT IF EXISTS` dropped what its own statement had added. A `SET` or a held cursor
outlasted a failed simple query, and `RESET ALL` ended `READ ONLY`. Its other cases are those of q7 and q8.

**Cause.** Each had its own. `setval` took effect only after its statement, and a snapshot kept the sequence of its
moment. No type was stored for a sequence. Nothing remembered the settings of an implicit transaction that had no block.

**Fix.** `nextval` goes on from its statement's `setval`, and draws from the newest sequence of its name. `setval` is
not rolled back for a snapshot. Both keep to the sequence's range. Another database's name gets `0A000`. `ALTER TABLE`
runs such a drop first. Settings and held cursors end with their failed transaction, and `RESET ALL` keeps its modes.

**Test.** `crates/node/tests/isolation/effects.rs`: all of its tests.
