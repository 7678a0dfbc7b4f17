# The import succeeded without some of the data, and did not say so

**How it showed.** A table whose rows were in children of another schema arrived empty, large objects and a partition of another
schema's table were skipped, and a default drew from the wrong table's sequence.

**Cause.** The report looked only inside the schema, every partition was taken to have its parent there, and an identity's
sequence could take the name of one that was made later.

**Fix.** Such children and large objects are listed. A partition with no ancestor in the schema is imported as a table, with its
constraints. Sequences are made before tables, and a default is set only if each sequence that it draws from was taken under its
own name.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_takes_or_names_what_reaches_beyond_its_schema`.
