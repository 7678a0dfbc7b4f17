# An import could plan a query of a table that had just taken another's name

**How it showed.** A schema's owner swapped it for another just after the import had checked a name. The function in an index of the
other's table ran as the importer.

**Cause.** The check and the query were two statements, and no lock keeps a schema's name.

**Fix.** The statement that is checked is the one that is run. PostgreSQL parses a prepared statement again after any change to a schema, so this one
holds a date that cannot be parsed under the setting that it is run with. It then fails before it is planned, and is prepared and checked again.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_plans_no_query_of_a_table_that_has_just_taken_anothers_name`.

**Cost.** Tables with generated columns are read by `SELECT` and not by `COPY`.
