# The import ran functions that were planted while it was under way

**How it showed.** A role held the import up at a sequence, and then put a table in the sequence's place, swapped the schema for
another, or gave a large table an index. The function in that index ran as the importer. The lock that was meant to prevent the
last also made an import wait for any vacuum of a large table, and could not be taken by a role that only reads.

**Cause.** Queries name their relation, and are planned long after the catalog was looked at.

**Fix.** Just before a sequence or a piece is read, a statement is prepared, which locks and plans nothing else, to see that the name
still means the same relation. Large tables of other roles are copied by name, and are no longer locked against vacuum.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_runs_nothing_that_is_planted_while_it_is_under_way`.

**Cost.** Such a table is copied in one piece, on one connection. The moment between that check and the query
was [closed later](import-planned-a-query-for-a-renamed-schema.md).
