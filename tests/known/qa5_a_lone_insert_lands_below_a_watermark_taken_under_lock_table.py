"""A lone INSERT draws its id before another's LOCK TABLE and commits after it, so a consumer that goes by a watermark misses the row for good.

What happens: clients run plain `INSERT INTO events (v) VALUES (1)`. A consumer does as rollups and outboxes do on PostgreSQL: BEGIN; LOCK TABLE events IN SHARE MODE;
reads the rows above its last id; COMMIT. Acknowledged rows later appear below an id that it had passed under the lock. That takes a pause of the inserter's node
(0.1 s can do), or with no fault a slow INSERT ... SELECT that reads no table.
What should: table locks exclude as PostgreSQL's (T10, T4). There an INSERT has the table before it draws, so no lower id can commit after the lock is granted.
Cause: Engine::write (query/src/alone.rs) draws with no lock. If its op meets the table's lock, add_to (alone/waiting.rs) keeps the tape with those numbers unless
lock_tables has to wait, and by then the holder may have gone. An op that is slow on its way never meets the lock at all. write_drafted locks the table only for a search.
"""
from t_support import *

FORM = "BEGIN; %s; COMMIT" if os.environ.get("CONTROL") else "%s"
ONE, MANY = "INSERT INTO events (v) VALUES (1)", "INSERT INTO events (v) SELECT g FROM generate_series(1, 30000) g"
def missed(connect, seconds, statements, meanwhile=lambda: time.sleep(.1)):
    consumer, end, last, seen = connect(0), time.time() + seconds, 0, set()
    consumer.q("DROP TABLE IF EXISTS events; CREATE TABLE events (id bigserial PRIMARY KEY, v int)"); consumer.q(ONE)
    def insert(conn, sql):
        while time.time() < end:
            if failed(ask(conn, FORM % sql)): conn.t("ROLLBACK")
            if sql == MANY: time.sleep(1.5)
    def disturb():
        while time.time() < end: meanwhile()
    threads = [threading.Thread(target=insert, args=(connect(node), sql)) for node, sql in statements] + [threading.Thread(target=disturb)]
    for it in threads: it.start()
    while time.time() < end:
        rows = ask(consumer, f"BEGIN; LOCK TABLE events IN SHARE MODE; SELECT id FROM events WHERE id > {last}; COMMIT")
        if failed(rows): consumer.t("ROLLBACK")
        elif isinstance(rows, list): seen |= {int(id) for id, in rows}; last = max(seen)
        time.sleep(.01)
    for it in threads: it.join()
    return f"{len({int(id) for id, in consumer.q(f'SELECT id FROM events WHERE id <= {last}')} - seen)} (saw {len(seen)})"

cluster, pg = Cluster(3), Postgres()
def pause():
    time.sleep(.8); cluster.p[2].send_signal(signal.SIGSTOP); time.sleep(.7); cluster.p[2].send_signal(signal.SIGCONT)
slow, small = [(0, ONE), (2, MANY)], [(0, ONE)] + [(2, ONE)] * 12
ours = [missed(cluster.conn, 10, slow), missed(cluster.conn, 20, small, pause)]
theirs = missed(lambda _: pg.conn(), 3, slow + small)
assert theirs.startswith("0 ")
verdict(not all(it.startswith("0 ") for it in ours), f"the consumer missed {ours[0]} beside a slow insert, and {ours[1]} beside pauses; on PostgreSQL {theirs}")
