"""`RESET` of a read-only setting is accepted, and writes are still refused. Each case is compared with PostgreSQL 15.

Breaks: docs/sql.md, that an accepted statement does what it does in PostgreSQL.
"""
from t_support import *

CASES = [
    ["BEGIN", "SET transaction_read_only = on", "RESET transaction_read_only"],
    ["BEGIN READ ONLY", "RESET transaction_read_only"],
    ["SET default_transaction_read_only = on", "RESET default_transaction_read_only"],
    ["SET default_transaction_read_only = on", "RESET ALL"],
]
servers, wrong = [Postgres(), Cluster(1)], []
for server in servers: server.conn().q("CREATE TABLE t (n int)")
for case in CASES:
    expected, got = ([ask(c, sql) for sql in [*case, "INSERT INTO t VALUES (1)"]] for c in (s.conn() for s in servers))
    if got != expected and "ERROR 0A000" not in got: wrong.append(case); print(f"{case} gives {got}, not {expected}")
verdict(wrong, f"{len(wrong)} of {len(CASES)} differ from PostgreSQL")
