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

# Portals: the query, how many rows are fetched first, whose writes come next, and what PostgreSQL then gives.
PORTALS = [
    # gateway/src/wire/ahead.rs: once a row that it would give has changed, the query reads all as it is. PostgreSQL shows that row's change alone.
    ("TABLE e FOR UPDATE", 0, "other", ["UPDATE e SET id = 3 WHERE id = 2; INSERT INTO e VALUES (4)"], ["1", "3"]),
    ("SELECT f.id FROM e, f FOR UPDATE OF e", 0, "other", ["UPDATE f SET id = 3"], ["1", "1"]),
    # The same: it cannot run twice to compare.
    ("SELECT id, random() FROM e FOR UPDATE", 0, "other", ["INSERT INTO e VALUES (3)"], ["1", "2"]),
    # The same: it runs late, and the shards have forgotten its moment.
    ("SELECT id, current_setting('timezone') FROM e", 0, "other", ["UPDATE e SET id = 3"] * 40, ["1", "2"]),
    # The same: it is refused, since it would show its own transaction's write.
    ("SELECT id, current_setting('timezone') FROM e", 0, "own", ["DELETE FROM e"], ["1", "2"]),
    # sql/src/trace.rs: all subqueries have run by the first fetch.
    ("SELECT (SELECT id FROM e WHERE id = n FOR UPDATE) FROM generate_series(1, 2) n", 1, "own", ["DELETE FROM e"], ["None"]),
]
own, other = cluster.conn(0), cluster.conn(0)
other.q("CREATE TABLE e (id int); CREATE TABLE f (id int)")
def fetch(limit): own.send(b"E", b"p\0" + struct.pack("!I", limit)); own.send(b"S", b""); return own.results()
for query, first, writer, writes, expected in PORTALS:
    own.q("DELETE FROM e; DELETE FROM f; INSERT INTO e VALUES (1), (2); INSERT INTO f VALUES (1)"); own.q("BEGIN")
    own.send(b"P", b"\0" + query.encode() + b"\0\0\0"); own.send(b"B", b"p" + b"\0" * 8); own.send(b"S", b""); own.results()
    if first: fetch(first)
    for sql in writes: (own if writer == "own" else other).q(sql); time.sleep(.25)
    try: got = sorted(str(row[0]) for row in fetch(0))
    except Err as e: got = e.code
    if got != expected: wrong.append(f"{query} after {writes[0]}")
    own.q("ROLLBACK")

# query/src/ambient.rs: a `nextval` that has waited for a migration goes on with its old catalog, and its node's reserved numbers. PostgreSQL fails.
own.q("CREATE SEQUENCE s"); other.q("SELECT nextval('s')"); own.q("BEGIN; ALTER SEQUENCE s RESTART")
other.start("SELECT nextval('s')"); time.sleep(.5); own.q("DROP SEQUENCE s; COMMIT")
try: other.results(); wrong.append("nextval of a sequence that was dropped while it waited")
except Err: pass
verdict(wrong, f"{len(wrong)} of {len(CASES) + len(PORTALS) + 1} differ: {wrong}")
