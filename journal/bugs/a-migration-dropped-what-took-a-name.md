# A migration dropped, or drew from, what had taken a name meanwhile

**How it showed.** A transaction ran `DROP VIEW IF EXISTS v`, and was told that there was none. Another made `v`. The
first committed, and the view was gone. Sequences and enums went likewise. And if a sequence was dropped and made again
while a transaction filled a new table from it, that table went on with the new sequence, and got the same numbers twice.

**Cause.** A migration's statements are applied again to each newer catalog, by name. Only its tables and roles had to be
the same ones as before.

**Fix.** So do the views, caches, sequences and enums that a statement drops, and the sequences that its tables draw
from (`Subject` in `session/migration.rs`). Otherwise it gets `40001`.

**Test.** `crates/node/tests/migrations/meanwhile.rs`:
`a_migration_neither_drops_nor_draws_from_what_took_a_name_meanwhile`.

**Cost.** Such a migration has to be run again.
