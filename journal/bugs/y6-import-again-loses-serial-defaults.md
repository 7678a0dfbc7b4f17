# An import that was run again left `serial` columns without defaults

**How it showed.** After an interrupted import, its tables were dropped and it was run again. It exited 0, and every `INSERT` that
relied on an id got `23502`.

**Cause.** Sequences are made first and get their owners last, so they outlived the tables. The second run found their names
taken, and left out each with its default.

**Fix.** As for a table, a sequence whose name is taken stops the import before anything is changed. The error names them all.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_takes_or_names_what_reaches_beyond_its_schema`, which used to
expect the default to be left out.
