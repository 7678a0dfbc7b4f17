"""On a parent that several clients keep locking FOR UPDATE, a transaction that adds a child and then reads can wait for seconds, or time out.

It should take turns with them, as in PostgreSQL. But it runs again whenever a holder has committed, and children give way to holders.
Cause: crates/shard/src/service/courtesy.rs.
"""
from lib import *

SECONDS, TOO_LONG = 10, 1
cluster = Cluster(3)
cluster.conn(0).q("CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1); CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p);"
                  "CREATE TABLE k (id int PRIMARY KEY, n int); INSERT INTO k SELECT g, 0 FROM generate_series(0, 9) g")
ADD, COUNT = "INSERT INTO c VALUES ({child}, 1)", "UPDATE k SET n = n + 1 WHERE id = {client}"
HOLD = ["SELECT FROM p WHERE id = 1 FOR UPDATE", "SELECT count(*) FROM c WHERE p = 1"]
READER = [ADD, "TABLE p", COUNT]
KINDS = 5 * [[COUNT, ADD]] + 2 * [READER] + 2 * [[*HOLD, COUNT]] + [[*HOLD, ADD, COUNT]]

times, end = [], time.time() + SECONDS
def run(client, statements):
    conn, child = cluster.conn(client % 3), client * 1000000
    while (began := time.time()) < end:
        child += 1
        try:
            for sql in ["BEGIN", *statements, "COMMIT"]: conn.q(sql.format(child=child, client=client))
        except Err: conn.q("ROLLBACK")
        if statements is READER: times.append(time.time() - began)
clients = [threading.Thread(target=run, args=it) for it in enumerate(KINDS)]
for it in clients: it.start()
for it in clients: it.join()
verdict(max(times) > TOO_LONG, f"the slowest of {len(times)} such transactions took {max(times):.1f} s")
