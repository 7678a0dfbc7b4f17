"""Rare statements that are answered otherwise than by PostgreSQL 15. Each case has its cause, and what PostgreSQL gives for its last statement."""
from lib import *

CASES = [
    # value/src/resolve/overloads/catalog.rs: these are the settings of `pg_dump`. Its dump loads under the answer, and the texts of definitions are not qualified.
    (["SELECT set_config('search_path', '', false)", "SET synchronize_seqscans = off", "SELECT current_schemas(false)"], [("{}",)]),
    # sql/src/ddl/literals.rs: older dumps name what they make later, and have to load.
    (["SET check_function_bodies = off", "CREATE VIEW v AS SELECT 'missing'::regclass::text"], "42P01"),
]
cluster, wrong = Cluster(1), []
for statements, expected in CASES:
    own = cluster.conn(0)
    try:
        for sql in statements: got = own.q(sql)
    except Err as e: got = e.code
    if got != expected: wrong.append(statements[-1])

# gateway/src/wire/ahead.rs: once a row that it would give has changed, the query reads all as it is. PostgreSQL shows that row's change alone.
c = cluster.conn(0); c.q("CREATE TABLE e (id int); INSERT INTO e VALUES (0)"); c.q("BEGIN")
c.send(b"P", b"\0TABLE e FOR UPDATE\0\0\0"); c.send(b"B", b"p" + b"\0" * 8); c.send(b"S", b""); c.results()
cluster.conn(0).q("UPDATE e SET id = 1; INSERT INTO e VALUES (2)")
c.send(b"E", b"p" + b"\0" * 5); c.send(b"S", b"")
if c.results() != [("1",)]: wrong.append("a locking portal that was bound before another changed its row and added one")

# sql/src/trace.rs: of a table that is joined to itself, nothing says which side `OF` names.
c.send(b"P", b"\0SELECT FROM e, e f FOR UPDATE OF e\0\0\0"); c.send(b"B", b"q" + b"\0" * 8)
c.send(b"E", b"q\0\0\0\0\1"); c.send(b"S", b""); c.results(); c.q("DELETE FROM e")
c.send(b"E", b"q" + b"\0" * 5); c.send(b"S", b"")
if c.results(): wrong.append("a portal that locks one side of a self-join, whose transaction deletes rows that it has yet to fetch")
verdict(wrong, f"{len(wrong)} of {len(CASES) + 2} differ: {wrong}")
