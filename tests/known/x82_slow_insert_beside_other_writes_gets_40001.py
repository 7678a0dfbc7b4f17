"""An INSERT that computes for over five seconds gets 40001 if it is in a transaction or has ON CONFLICT, even if only other tables are written. It is retryable, but a retry fails alike.

What happens: "the epoch is older than the shards remember". A lone plain INSERT is spared.
What should: it succeeds, since nothing that it reads has changed.
Cause: query/src/write/draft.rs, `prefetch`, looks for duplicates at the statement's epoch. All keys share undo's 2,048 slots (shard/src/machine/undo.rs), which last five busy seconds.
"""
from lib import *

cluster = Cluster(1, init=("--shards", "1")); c = cluster.conn(0, 200)
c.q("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE other (id serial PRIMARY KEY, n int)"); c.q("SET statement_timeout = 150000")
busy = Probe(cluster, 0, "INSERT INTO other (n) VALUES " + ", ".join(["(0)"] * 20)); rows = 200
while True:
    c.q("TRUNCATE t"); began = time.time()
    got = c.t(f"INSERT INTO t SELECT g, md5(repeat('x', 1000000) || g) FROM generate_series(1, {rows}) g ON CONFLICT DO NOTHING")
    took = time.time() - began; print(rows, f"rows, {took:.1f} s:", got)
    if got or took > 9: break
    rows = int(rows * min(4, 12 / took))
assert not got or "40001" in got, got
verdict(bool(got), str(got))
