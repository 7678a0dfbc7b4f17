"""One large INSERT for other keys throws away every resident key of a table's caches, on nodes with memory to spare.

Five healthy one-thread nodes hold 30,000 resident keys of three caches over `posts`. A client inserts 200,000 short rows, which is within
the limit of a write, for authors that nobody has read. Afterwards most or all of the 30,000 are gone, so all their readers go to the
shards at once. With a million resident keys on a node, the eviction also stopped the hits of an unrelated cache for 3.3 s (see k1).
No operator did anything.

The keys, which the write does not touch, should stay. This is eviction churn, without even a crash, and it leads
to a breach of promise 5. docs/failures.md gives only memory, and a result's own changes, as reasons why a key leaves.

Cause: a report that changes more than 1,024 keys of a source only says "all of them" (crates/shard/src/machine/report.rs:119). Every node
then pulls and decodes ALL those rows, wanted or not, within 200 ms (view/src/maintain/step.rs:29). If that takes longer, the source counts as
lost (maintain/changes.rs:128) and every result that uses it is evicted (step.rs:128). So it depends on the machine's speed and load,
and the script tries up to three times.
"""
from k_support import *

CACHES = {"latest": "SELECT id, body FROM posts WHERE author = $1 ORDER BY id DESC LIMIT 5",
          "best": "SELECT id, body FROM posts WHERE author = $1 ORDER BY score DESC, id LIMIT 5",
          "totals": "SELECT count(*), sum(score) FROM posts WHERE author = $1"}
c = Cluster(5, threads=1); a = c.conn(0, 300); a.q("SET statement_timeout = 0")
a.q("CREATE TABLE posts (id bigint PRIMARY KEY, author bigint, score int, body text)")
copy(a, "posts", ((i, i % 10_000, i % 7, "a post") for i in range(20_000)))
for name, sql in CACHES.items(): a.q(f"CREATE CACHE {name} AS {sql}")
for sql in CACHES.values(): read_keys(c, 0, sql, range(10_000))
count = lambda: sum(resident(a, name) for name in CACHES)
time.sleep(.5); before = count(); assert before > 20_000, before
for attempt in range(1, 4):
    a.q(f"INSERT INTO posts SELECT {attempt}000000 + g, 1000000 + g, 0, repeat('x', 100) FROM generate_series(1, 200000) g")
    time.sleep(2); after = count(); print(f"write {attempt}: resident keys {before} -> {after}")
    if after < before * .9: verdict(True, f"{before - after} of {before} resident keys were evicted by a write that touched none of them")
verdict(False, "the resident keys outlasted three large writes")
