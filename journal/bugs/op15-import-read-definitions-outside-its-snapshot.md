# op15, op16, op13: an import read views and labels at other times than its snapshot

**Found by** an outside test of the operator's tools.

**How it showed.** A migration that dropped a view deadlocked with an import, or ended it after its last row (op15). Two swapped labels gave rows that the source never had (op16). `transaction_timeout` ended every import (op13).

**Cause.** Views were read last. PostgreSQL prints names and labels as they are now, whatever the snapshot. Only two timeouts were turned off.

**Fix.** All definitions are read before the first row, in a savepoint that keeps none of their locks. `import/src/drift.rs` then compares the snapshot's names with the present ones, and after the last row the versions of all labels that rows can hold.
A difference ends the import, which leaves nothing. All five timeouts are turned off. The source's locks now end with the last row, and not with the last constraint.

**Test.** `definitions_and_labels_are_those_of_the_snapshot` and `the_sources_timeouts_do_not_end_an_import`, which fail on the build before. The second uses `lock_timeout`, which PostgreSQL 15 has too.

**Cost.** Three more queries. A migration that takes a view and then its table can still deadlock with an import that is between locking the tables and printing the views, as with `pg_dump`.
