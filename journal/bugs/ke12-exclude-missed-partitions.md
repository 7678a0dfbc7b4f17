# `--exclude` left a table's partitions published (ke12)

- **Found by:** an outside review of kept results.
- **How it showed:** the partitions of an excluded table were published, and its migration failed with `55000`.
- **Cause:** each relation was barred by its own name alone.
- **Fix:** the survey gives each table's ancestors, and both `--exclude` and `--include` go by all of them.
- **Test:** `excluding_a_table_excludes_its_partitions`.
- **Cost:** one lookup in `pg_inherits` for each survey, which runs only after a change of definitions. Not timed.
