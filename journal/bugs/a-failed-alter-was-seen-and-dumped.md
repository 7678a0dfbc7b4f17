# What a failed `ALTER TABLE` had added was read, and dumped

**How it showed.** While a lone `ALTER TABLE` checked the older rows, `pg_dump` wrote out its columns and constraints,
and the catalogs listed them. `SELECT *` showed a new column, and writes copied its default. The statement then failed.
If another had given a sequence to that column with `OWNED BY`, the undoing dropped the sequence too.

**Cause.** Only [backups](b2-half-a-statement-in-a-backup.md) left an unfinished statement out.

**Fix.** The system relations and their functions describe the catalog as a backup saves it (`without_unfinished`). A
column that is being added is in no query's scope, nor in `COPY … TO` of the whole table. `OWNED BY` waits for it.

**Test.** `crates/node/tests/migrations/unfinished.rs`: `nobody_sees_what_a_statement_may_yet_take_back` and
`a_statement_that_fails_drops_no_sequence_of_anothers`.

**Cost.** A unique index that is being built is no longer listed, as invalid, in `pg_index`.
