"""Rare statements that are answered otherwise than by PostgreSQL 15. Each case has its cause, and what PostgreSQL gives for its last statement."""
from lib import *

CASES = [
    # sql/src/ddl/sequence.rs: `setval` stores only the next value.
    (["CREATE SEQUENCE a", "SELECT setval('a', 9)", "SELECT last_value, is_called FROM a"], [("9", "t")]),
    # query/src/ambient.rs: a sequence is recalled by its name, and only the session's own DDL is noticed.
    (["CREATE SEQUENCE b", "SELECT nextval('b')", "other: DROP SEQUENCE b", "other: CREATE SEQUENCE b", "SELECT currval('b')"], "55000"),
    # schema/src/sequence.rs: a sequence without `AS` takes the type of the column that it fills, once that owns it.
    (["CREATE SEQUENCE c", "CREATE TABLE d (id int DEFAULT nextval('c'))", "ALTER SEQUENCE c OWNED BY d.id", "SELECT setval('c', 3000000000)"], [("3000000000",)]),
    # sql/src/ddl/alter.rs: columns are not added first if one of them has a foreign key.
    (["CREATE TABLE f (id int PRIMARY KEY)", "ALTER TABLE f ADD CHECK (n > 0), ADD n int REFERENCES f"], []),
    # Each of these parsers is laxer or stricter than PostgreSQL's.
    (["SELECT 'a' ~ '^*'"], "2201B"),
    (["SELECT '1-13'::interval"], "22015"),
    (["SELECT set_config('a b.c', '1', false)"], "42602"),
    # The path is not looked at.
    (["SET search_path = ''", "SELECT current_schema"], [(None,)]),
]
cluster, wrong = Cluster(1), []
for statements, expected in CASES:
    own, other = cluster.conn(0), cluster.conn(0)
    try:
        for sql in statements: got = (other if sql.startswith("other: ") else own).q(sql.removeprefix("other: "))
    except Err as e: got = e.code
    if got != expected: wrong.append(statements[-1])

# gateway/src/wire/protocol.rs: a portal takes its snapshot at `Execute`, where PostgreSQL's does at `Bind`.
c = cluster.conn(0); c.q("CREATE TABLE e (id int)"); c.q("BEGIN")
c.send(b"P", b"\0SELECT count(*) FROM e\0\0\0"); c.send(b"B", b"p" + b"\0" * 8); c.q("INSERT INTO e VALUES (1)")
c.send(b"E", b"p" + b"\0" * 5); c.send(b"S", b"")
if c.results() != [("0",)]: wrong.append("a portal that was bound before a write")
verdict(wrong, f"{len(wrong)} of {len(CASES) + 1} differ: {wrong}")
