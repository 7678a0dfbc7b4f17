"""LOCK TABLE does not wait for a lone COPY that has drawn its ids, so the usual safe reset of a sequence makes ids repeat.

What happens: a COPY has sent three rows, whose serial ids it has drawn. Another session runs BEGIN; LOCK TABLE t; SELECT setval(seq, max(id)); COMMIT, and does not
wait. The COPY then commits. The next inserts get the same ids again: 23505 under a primary key, and rows with equal ids without one.
What should: table locks exclude as PostgreSQL's (T10, T4). There a writer has the table before it draws, so that reset is safe, and no number repeats (T5).
Cause: a lone COPY keeps no lock (Copier::await_tables). It draws as its rows arrive, and nothing at its commit notices that
the table was locked, and the sequence set, in between.
"""
from t_support import *

CONTROL = bool(os.environ.get("CONTROL"))
RESET = "BEGIN; LOCK TABLE t; SELECT setval('t_id_seq', (SELECT max(id) FROM t)); COMMIT"
def repeated(connect):
    a, b = connect(0), connect(1)
    a.q("CREATE TABLE t (id serial, v int); INSERT INTO t (v) VALUES (0)")
    if CONTROL: a.q("BEGIN")
    a.start("COPY t (v) FROM STDIN"); assert a.recv()[0] == b"G"
    a.send(b"d", b"1\n2\n3\n"); time.sleep(.5)
    reset = threading.Thread(target=b.q, args=(RESET,)); reset.start(); reset.join(1.5); waited = reset.is_alive()
    a.send(b"c", b""); a.results(); a.q("COMMIT"); reset.join()
    b.q("INSERT INTO t (v) VALUES (4), (5), (6)")
    return {"LOCK TABLE waited": waited, "repeated ids": [id for id, in b.q("SELECT id FROM t GROUP BY id HAVING count(*) > 1 ORDER BY id")]}

cluster, pg = Cluster(3), Postgres()
ours, theirs = repeated(lambda i: cluster.conn(i % 3)), repeated(lambda i: pg.conn())
verdict(ours != theirs, f"{ours}; in PostgreSQL {theirs}")
