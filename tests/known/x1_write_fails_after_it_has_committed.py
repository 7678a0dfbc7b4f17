"""A write that calls `set_config` with a value that is too long reports an error, although it has committed.

A statement that fails should leave nothing. Breaks: docs/limits.md, that past a limit a statement fails and nothing has happened.
"""
from t_support import *

c = Cluster(1).conn()
c.q("CREATE TABLE t (id int PRIMARY KEY, n int)")
answer = ask(c, "INSERT INTO t VALUES (1, length(set_config('app.note', repeat('x', 1000000), false)))")
rows = c.one("SELECT count(*) FROM t")
verdict(failed(answer) and rows != "0", f"the INSERT gave {answer}, and the table has {rows} rows")
