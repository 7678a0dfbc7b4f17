"""A statement that fails can lack a `setval` that PostgreSQL would have made before the failure, and kept.

The client gets the same error, but the sequence is as it was. It takes a `setval` inside a subquery that is not in a plain select list.
Cause: such a subquery runs for many rows before the expression that has it, so it may have run where PostgreSQL would have failed first.
Its `setval` is dropped, so as not to wind a sequence back on that doubt (gateway/src/session/ddl.rs, `precedes_effects`).
A select list is evaluated in order instead. For the other clauses PostgreSQL's order depends on its plan.
"""
from lib import *

c = Cluster(1).conn(0); c.q("CREATE SEQUENCE s; CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
SET, lacking = "(SELECT setval('s', 50))", []
for rest in f"1 / (n - 1) FROM t WHERE {SET} > 0", f"sum({SET} + 1 / (n - 1)) FROM t", f"DISTINCT {SET} + 1 / (n - 1) FROM t":
    c.q("ALTER SEQUENCE s RESTART"); c.t(f"SELECT {rest}")
    if c.one("SELECT nextval('s')") != "51": lacking.append(rest)
verdict(lacking, f"{len(lacking)} of 3 left the sequence alone: {lacking}")
