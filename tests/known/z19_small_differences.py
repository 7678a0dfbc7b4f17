"""Rare statements that are answered otherwise than by PostgreSQL 15. Each case has its cause, and what PostgreSQL gives for its last statement."""
from lib import *

CASES = [
    # value/src/resolve/overloads/catalog.rs: these are the settings of `pg_dump`. Its dump loads under the answer, and the texts of definitions are not qualified.
    (["SELECT set_config('search_path', '', false)", "SET synchronize_seqscans = off", "SELECT current_schemas(false)"], [("{}",)]),
    # sql/src/ddl/literals.rs: older dumps name what they make later, and have to load.
    (["SET check_function_bodies = off", "CREATE VIEW v AS SELECT 'missing'::regclass::text"], "42P01"),
    # sql/src/ddl/unused.rs: nothing tells whether a `*` that nothing reads had the column when the view was made. The view works, and its dump loads.
    (["CREATE TABLE u (id int, k int)", "CREATE VIEW w AS WITH unused AS (TABLE u) SELECT 1", "ALTER TABLE u DROP k"], "2BP01"),
    # The same: a sequence that is named as a text is bound like any other, so the view holds it.
    (["CREATE SEQUENCE q", "CREATE VIEW x AS WITH unused AS (SELECT nextval('q'::text)) SELECT 1", "DROP SEQUENCE q"], []),
]
cluster, wrong = Cluster(1), []
for statements, expected in CASES:
    own = cluster.conn(0)
    try:
        for sql in statements: got = own.q(sql)
    except Err as e: got = e.code
    if got != expected: wrong.append(statements[-1])

verdict(wrong, f"{len(wrong)} of {len(CASES)} differ: {wrong}")
