"""A statement that fails can lack a `setval` that PostgreSQL would have made before the failure, and kept.

The client gets the same error, but the sequence is as it was. PostgreSQL does not promise its order of evaluation.
Cause: a subquery or a WHERE is evaluated for many rows before the select list is for any. For that reason a `setval` inside a
subquery is dropped when its statement fails, since it may have run too early (gateway/src/session/ddl.rs, `precedes_effects`).
"""
from lib import *

c = Cluster(1).conn(0); c.q("CREATE SEQUENCE s; CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
SET, lacking = "setval('s', 50)", []
for rest in f"{SET}, (SELECT n FROM t)", f"(SELECT {SET}), 1 / (n - 1) FROM t", f"{SET} FROM generate_series(1, 2) n WHERE 1 / (2 - n) > 0":
    c.q("ALTER SEQUENCE s RESTART"); c.t(f"SELECT {rest}")
    if c.one("SELECT nextval('s')") != "51": lacking.append(rest)
verdict(lacking, f"{len(lacking)} of 3 left the sequence alone: {lacking}")
