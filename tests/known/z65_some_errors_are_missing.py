"""Statements that succeed here, and that PostgreSQL 15 rejects before it reads a row, and one that fails too early. Each case has its cause, and PostgreSQL's SQLSTATE."""
from lib import *

CASES = [
    # sql/src/bind/constants.rs: any other constant that cannot be folded fails only for a row that reaches it.
    ("SELECT abs(1 / 0) FROM t", "22012"),
    ("SELECT n FROM (SELECT 1 / 0 AS n FROM t) nested", "22012"),
]
c = Cluster(1).conn(0); c.q("CREATE TABLE t (id int PRIMARY KEY, name varchar(2))")
wrong = [sql for sql, state in CASES if not str(c.t(sql)).startswith(f"ERROR {state}")]
# The literal is fitted to its column when the statement is bound. PostgreSQL fails only at `EXECUTE`.
early = "PREPARE p AS UPDATE t SET name = 'too long'"
if c.t(early) != []: wrong.append(early)
verdict(wrong, f"{len(wrong)} of {len(CASES) + 1} differ: {wrong}")
