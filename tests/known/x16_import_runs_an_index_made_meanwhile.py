"""An import that cannot lock a table with a generated column runs the functions of an index that the table gains meanwhile. Needs PostgreSQL 15.

What happens: only a query can read a generated column, and planning it runs the immutable functions in the table's indexes. The import
locks such a table against new indexes, but that needs UPDATE and a primary. Here the importer may only read (pg_read_all_data). The table's
owner holds the import up at a sequence, makes an index, and its function runs as the importer, who can read every table.
What should: nothing that a user of the source has defined is run.
Cause: import/src/source.rs, QUERIED: the look for such indexes is in the snapshot, and the planner's is not.
"""
from b_support import *

pg, cluster = Postgres(), Cluster(1); admin = pg.conn()
admin.q("CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app; CREATE ROLE reader LOGIN IN ROLE pg_read_all_data")
app = Conn(pg.port, user="app")
app.q("""CREATE TABLE t (n int, twice int GENERATED ALWAYS AS (2 * n) STORED); CREATE SEQUENCE s;
CREATE FUNCTION trap(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    IF current_user <> 'app' THEN RAISE 'sprung by %', current_user; END IF; RETURN 1; END $$""")
app.q("BEGIN; ALTER SEQUENCE s RENAME TO held")
def plant():
    while not admin.q("SELECT 1 FROM pg_locks WHERE NOT granted"): time.sleep(.05)
    app.q("ALTER SEQUENCE held RENAME TO s; CREATE INDEX ON t ((n + trap(1))); COMMIT")
threading.Thread(target=plant, daemon=True).start()
code, report = run_import(cluster, f"postgres://reader@127.0.0.1:{pg.port}/{admin.one('SELECT current_database()')}"); print(f"exit {code}\n{report}")
verdict("sprung" in report, "the import ran the function of an index that was made while it was under way")
