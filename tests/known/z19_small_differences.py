"""Rare statements that are answered otherwise than by PostgreSQL 15. Each case has its cause, and what PostgreSQL gives for its last statement."""
from lib import *

CASES = [
    # value/src/resolve/overloads/catalog.rs: a dump loads under this path, and the texts of definitions are not qualified.
    (["SET search_path = ''", "SELECT current_schemas(false)"], [("{}",)]),
    # sql/src/ddl/literals.rs: these are looked up only when they are used, and a dump with one does not load. Older dumps name what they make later.
    (["SET check_function_bodies = off", "CREATE VIEW v AS SELECT 'missing'::regclass::text"], "42P01"),
    (["CREATE VIEW w AS SELECT 'missing'::regtype::text"], "42704"),
    (["CREATE TYPE mood AS ENUM ('ok')", "CREATE VIEW x AS SELECT 'mood'::regtype::text", "DROP TYPE mood"], "2BP01"),
    # schema/src/names.rs: any name of three parts or more is bad syntax, unless it starts with this database's.
    (["SELECT nextval('a.b.c')"], "0A000"),
    # gateway/src/session/settings.rs: a path is kept as text, so one quoted name with a comma is two.
    (["SET search_path = 'public, x'", "SELECT current_schema"], [(None,)]),
    # value/src/function/regex.rs: this prefix is not known.
    (["SELECT 'a' ~ '***=a'"], [("t",)]),
    # query/src/ambient.rs: a sequence is stored by its next value, which has to be a `bigint`.
    (["CREATE SEQUENCE a", "SELECT setval('a', 9223372036854775807)"], [("9223372036854775807",)]),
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
