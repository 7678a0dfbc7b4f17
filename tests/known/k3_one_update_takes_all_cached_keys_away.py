"""One UPDATE of one row takes every resident key of a cache out of service until the whole cache has been built again.

Three healthy nodes; two million comments; a cache of each board's newest comments, those of pinned threads first. Twelve clients read
resident keys of twelve boards. A moderator pins a viral thread (50,000 comments) of ANOTHER board. The cache is thrown away and backfilled
from the whole table, and meanwhile each read of it scans that table, and ends after 5 s with "40001 statement timeout". The outage
grows with the table (some 9 s here, so hours at two billion rows), and if such rows keep changing it never ends.

The other boards' keys, which the write does not touch, should go on being served. It breaks promise 5: "Reads of cached keys are never
blocked by eviction or rebuilds." docs/sql.md ("When a cache is built again") says only that they are "slower and just as right".

Cause: crates/shard/src/machine/lapse.rs gives up the whole source when one parent has over about 32,000 attached rows;
shard/src/service/renew.rs:25 then swaps in a new cache id, view/src/maintain/mod.rs:338 evicts all its results on every node, and
gateway/src/session/read.rs:145 runs each read uncached. shard/src/service/ingest.rs:376 does the same for an index that lags.
"""
from k_support import *

Q = "SELECT c.id, c.body FROM comments c JOIN threads t ON t.id = c.thread WHERE t.board = %s ORDER BY t.pinned DESC, c.id DESC LIMIT 10"
c = Cluster(3); a = c.conn(0, 300)
a.q("CREATE TABLE threads (id bigint PRIMARY KEY, board bigint, pinned boolean NOT NULL)")
a.q("CREATE TABLE comments (thread bigint, id bigint, body text, PRIMARY KEY (thread, id))")
copy(a, "threads", ((i, i % 100, "f") for i in range(20_000)))
copy(a, "comments", ((1 if i < 50_000 else 2 + i % 19_000, i, "a comment") for i in range(2_000_000)))
a.q("CREATE CACHE newest AS " + Q % "$1")
readers = [Watcher(c, i % 3, Q % (7 + i)) for i in range(12)]
time.sleep(1); quiet = time.time(); time.sleep(2); start = time.time()
print("before:", summary(readers, quiet, start)); assert max(during(readers, quiet, start)[0]) < .5, "the machine is too busy to tell"
a.q("UPDATE threads SET pinned = true WHERE id = 1"); time.sleep(2)
while a.q("SHOW CACHES")[0][1] != "ready" and time.time() < start + 40: time.sleep(.2)
took = time.time() - start; time.sleep(1)
for r in readers: r.stop()
print(f"after the UPDATE, for {took:.0f} s:", summary(readers, start)); times, errors = during(readers, start)
assert all(r[2] == w.log[0][2] or isinstance(r[2], str) for w in readers for r in w.log), "a wrong answer"
verdict(errors or max(times) > 1, f"resident keys that the write did not touch waited up to {max(times):.1f} s, and {len(errors)} reads were refused")
