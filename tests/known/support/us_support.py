"""Shared by the us* scripts: a cluster with its own tables beside a PostgreSQL to compare it with, and the source tree."""
from pathlib import Path
from t_support import *

CONTROL = bool(os.environ.get("CONTROL"))

def both(*setup, nodes=3):
    "A connection to PostgreSQL and one to a cluster, each after `setup`."
    pg, cluster = Postgres(), Cluster(nodes)
    for c in (pg.conn(120), cluster.conn(0, 120)):
        c.q("SET statement_timeout = 0")
        for sql in setup: c.q(sql)
    return pg, cluster

def timed(conn, sql):
    began = time.time(); answer = ask(conn, sql); return answer, time.time() - began

def never_finishes(pg, cluster, sql, tries=3):
    "Runs `sql` with default settings, and retries 40001 as the manual says. Gives what went wrong, or None. A refusal with 0A000 is allowed."
    oracle = pg.conn(120); oracle.q("SET jit = off")
    want, quick = timed(oracle, sql); assert not failed(want) and quick < 5, f"PostgreSQL gave {want} after {quick:.1f} s"
    c, began = cluster.conn(1, 120), time.time()
    for _ in range(tries):
        got = ask(c, sql)
        if got != "ERROR 40001": break
        time.sleep(.5)
    took = time.time() - began; print(f"{sql[:70]}...: PostgreSQL {want} in {quick:.2f} s, the cluster {got} after {took:.1f} s")
    if got == "ERROR 40001": return f"{tries} tries in {took:.0f} s all got 40001, where PostgreSQL takes {quick:.2f} s"
    if got not in (want, "ERROR 0A000"): return f"it gave {got}, and PostgreSQL {want}"

def source(name): return Path(CHECKOUT, name)
