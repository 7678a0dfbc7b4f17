# fe1, fe4, fe5, fe6, fe8: what the fixes of re2, ad7 and ot4 broke or missed

**Found by** a test of those fixes.

**How it showed.** A migration failed with `55000` if its `DO` block kept the statement in a variable (fe1), or its role had been renamed (fe6). A revoked certificate got the password (fe5). A string with no host imported from localhost (fe8). A view of a partition was bound to an earlier import's table (fe4).

**Cause.** Only strings after `EXECUTE` counted. Rights went by oid and name. `root.crt` was read, but not `root.crl`. `import` took the default host of `follow`. Partitions were not among the names that can clash.

**Fix.** All strings of a body that executes anything count. Rights go by oid. A `root.crl`, and an import with no host, are refused. Partitions can clash.

**Test.** Cases in `only_its_owners_migration_unpublishes_a_table`, `an_import_uses_tls_if_it_can_and_fails_without_it_if_it_must` and `a_second_schema_is_never_bound_to_the_first`. These cases were not run without the fixes.

**Cost.** Whoever has a `root.crl` cannot verify a server until it is moved away.
