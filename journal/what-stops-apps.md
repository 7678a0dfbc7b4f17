# What stops apps on our own tables

Eight tools were run unmodified against `df0d0a84`, and against a PostgreSQL that logged their statements. The log gave
every later obstacle at once, where each run against Tributary shows only the first.

| Tool | What stopped it |
| --- | --- |
| Active Record 6.1 | `IntervalStyle`, then a `regprocedure` |
| Hibernate | `pg_get_keywords`, then `information_schema.sequences`, then the window function in JDBC's `getColumns` |
| Liquibase | `pg_get_keywords`, then a wrong answer: a foreign key's `conindid` was 0, so JDBC listed no foreign keys |
| GORM | `information_schema.columns.identity_increment` |
| Kysely | `has_schema_privilege` |
| Flyway, golang-migrate, `pgbench -i` | Nothing, against our guess |

## Decisions

**`IntervalStyle` is applied as rows leave**, like the time zone, so that all sessions share cached rows. Text that a
statement makes of an interval may be computed by a shard or a cache, which know no session. Binding the style into the
expression would do, but needs a stored function for each of casts, `concat`, `format` and JSON. Such a statement is refused instead.

**`regprocedure` is not a type.** `pg_proc` is empty, so it would have no oids to stand for. The one comparison that
drivers make with it is understood, and any other use is refused. Treating it as `name`, like `regproc`, would print wrongly.

**The role is a setting**, so rollbacks and `SET LOCAL` need nothing new. Its rights are looked up for each statement and
capped by the login's, so no later change to a role can make it a gain.

**A system relation's rows are cut to the width that was bound.** A stored view over a join of
`information_schema.columns` would otherwise read the new columns in place of the other side's.

## Not built

- Hibernate connects, but validating its schema needs `row_number() OVER (PARTITION BY …)`.
- Partial and expression unique indexes. The planner, the write path, locks, backfills and backups all take a `Unique` to hold for all rows, on plain columns.
- Unicode case. It needs a mark in the catalog and in backups, a table of mappings that no compiler upgrade changes, and `COLLATE "C"`, which is now dropped, to be kept.
- `information_schema.check_constraints` leaves out `NOT NULL`, as `table_constraints` does. The views of privileges are refused.
