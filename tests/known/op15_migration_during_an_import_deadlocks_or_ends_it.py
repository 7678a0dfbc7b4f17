"""A migration of the source during `tributary import` does not wait: it fails with a deadlock, or ends the import after all rows have been copied.

What happens: the import locks tables, but reads the views only at its end, unlocked. (1) The usual migration, which drops a view, alters its table and makes the view again,
holds the view and waits for the table. The import then waits for the view, and PostgreSQL ends one of the two with 40P01. (2) A lone DROP VIEW goes through, and the import
fails with "could not open relation with OID", leaving tables in service without their constraints and defaults. Plain use.
What should (O10; docs/backup.md: "from one snapshot … its DDL waits"): both succeed.
Cause: import/src/lib.rs `import` calls `source::definitions` and `unportable` after `rows::copy`, and `pg_get_viewdef` locks and reads what is there by then.
Fix: read every definition before the first row, as pg_dump does.
"""
from op_support import *

wrong = []
for ddl in ["BEGIN; DROP VIEW v; ALTER TABLE t ALTER n TYPE bigint; CREATE VIEW v AS SELECT n FROM t; COMMIT", "DROP VIEW v"]:
    pg, cluster = Postgres(), Cluster(1); pg.psql("CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE); CREATE VIEW v AS SELECT n FROM t")
    status, report, answer = import_beside(pg, cluster, "ALTER TABLE t ADD m int" if CONTROL else ddl); pg.close(); cluster.close()
    print(f"{ddl}\n  gives {answer}; the import exits {status}: {report.strip()!r}")
    if status != 0 or failed(answer): wrong.append(ddl)
verdict(wrong, f"{len(wrong)} of 2 migrations failed or made the import fail")
