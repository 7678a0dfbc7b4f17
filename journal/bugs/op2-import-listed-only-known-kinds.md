# op2, op5: the report lacked the time zone, an index in force, and what guards views

**Found by** an outside test of the operator's tools.

**How it showed.** A view by day shifted by nine hours. A unique index that was in force but not valid was lost, as were a view's rules, triggers and privileges. The report was empty.

**Cause.** The report was a list of known kinds, of tables only, and no setting was read.

**Fix.** `import/src/rest.rs` starts from all that `pg_depend` puts in the schema or hangs on its relations, and subtracts the kinds that are offered. It adds privileges, views' options, comments, and the settings of the database and of roles.
Only a time zone's value is printed, since others may be secrets. A unique index that is ready is offered, valid or not.

**Test.** `all_that_is_not_taken_is_listed`, which fails on the build before.

**Cost.** Three more queries of the source's catalog, and a longer report. The zone is listed and not kept, since a cluster has no default of its own.
