"""Under overload, with every server healthy, a write can take over a second to show in a cached result.

2,000 connections pipeline writes to a node of one thread. One more writes a counter, without waiting for it to be visible, and a watcher reads it from a cache.
A p99 of 1.13 s was seen so, and 3.2 s on 100 crowded nodes. Writes should wait or be refused before reads go stale. Breaks promise 4.
"""
import bisect, multiprocessing, selectors
from k_support import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(3, threads=1); a = c.conn()
a.q("CREATE TABLE votes (thread int, voter bigint, PRIMARY KEY (thread, voter)); CREATE TABLE clock (id int PRIMARY KEY, n int); INSERT INTO clock VALUES (1, 0)")
a.q("CREATE CACHE votes_of AS SELECT count(*) FROM votes WHERE thread = $1"); a.q("CREATE CACHE tick AS SELECT n FROM clock WHERE id = $1")

def flood(part):
    ready, n = selectors.DefaultSelector(), part << 40
    for _ in range(1000):
        conn = c.conn(0, 120); conn.q("SET synchronous_commit = local"); ready.register(conn.s, selectors.EVENT_READ, conn)
    for key in ready.get_map().values(): key.data.start("SELECT 1")
    while True:
        for key, _ in ready.select():
            key.fileobj.recv(1 << 16)
            for n in range(n + 1, n + 9): key.data.start(f"INSERT INTO votes VALUES ({n % 5000}, {n})")

watcher = Watcher(c, 0, "SELECT n FROM clock WHERE id = 1"); writer = c.conn(1); writer.q("SET synchronous_commit = local")
for part in range(2): multiprocessing.Process(target=flood, args=(part,), daemon=True).start()
time.sleep(5); acknowledged, end = [], time.time() + 25
while time.time() < end:
    wrote = writer.t("UPDATE clock SET n = n + 1 WHERE id = 1 RETURNING n")
    if isinstance(wrote, list): acknowledged.append((int(wrote[0][0]), time.time()))
    time.sleep(.02)
time.sleep(5); watcher.stop()
seen = [(int(rows[0][0]), sent + took) for sent, took, rows in watcher.log if isinstance(rows, list)]
lags = [seen[min(bisect.bisect_left(seen, (n, 0)), len(seen) - 1)][1] - at for n, at in acknowledged]
verdict(percentile(lags, .99) > 1, f"{len(lags)} writes showed after {percentile(lags, .99):.2f} s at p99")
