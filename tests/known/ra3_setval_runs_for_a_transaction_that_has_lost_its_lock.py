"""A transaction that has lost its LOCK TABLE still runs setval, so the usual safe reset of a sequence makes ids repeat.

What happens: in BEGIN; LOCK TABLE; SELECT max(id); SELECT setval(...); COMMIT, the node is paused after the first SELECT, until others can insert.
Two seconds after it wakes, setval succeeds. Only COMMIT gets 40001, and the sequence stays wound back.
What should: setval fails, since a loser of a lock has no effect (T11), and no number repeats (T5).
Cause: restart_now in gateway/src/session/ddl.rs swaps the catalog without proving the session's locks.
"""
from lib import *

CONTROL = bool(os.environ.get("CONTROL"))
cluster = Cluster(3, init=("--shards", "3")); a = cluster.conn(0)
def insert(rows):
    for _ in range(60):
        if cluster.t(1, f"INSERT INTO t (n) SELECT generate_series(1, {rows})") == []: return
        time.sleep(.5)
    raise Exception("no insert succeeds")

a.q("CREATE TABLE t (id serial, n int)"); a.q("INSERT INTO t (n) SELECT generate_series(1, 100)")
a.q("BEGIN"); a.q("LOCK TABLE t IN EXCLUSIVE MODE"); top = a.one("SELECT max(id) FROM t")
if not CONTROL:
    cluster.p[0].send_signal(signal.SIGSTOP); insert(3)
    cluster.p[0].send_signal(signal.SIGCONT); time.sleep(2); assert cluster.wait_up()
print("setval:", a.t(f"SELECT setval('t_id_seq', {top})"), "COMMIT:", a.t("COMMIT"))
insert(20000)
twice = cluster.conn(1).q("SELECT id FROM t GROUP BY id HAVING count(*) > 1")
verdict(twice, f"these ids are in the table twice: {twice}")
