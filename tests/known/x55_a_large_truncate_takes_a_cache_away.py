"""A large TRUNCATE takes every key of the table's caches out of memory, even those that show none of its rows.

One node with one shard, and a cache of each author's posts with their counts of votes. No vote is for a post that is shown. After `TRUNCATE votes` the cache
is built again. Meanwhile its query runs uncached. No answer is wrong.

The keys should stay resident: "Reads of cached keys are never blocked by eviction or rebuilds."

Cause: a shard reads only 32 MiB of a table that it empties. Past that, crates/shard/src/machine/lapse.rs gives up the whole source, and shard/src/service/renew.rs gives it and its caches new ids.
"""
from k_support import *

Q = "SELECT p.id, (SELECT count(*) FROM votes v WHERE v.post = p.id) FROM posts p WHERE p.author = %s ORDER BY p.id LIMIT 5"
c = Cluster(1, init=("--shards", "1")); a = c.conn(0, 300); a.q("SET statement_timeout = 0")
a.q("CREATE TABLE posts (id bigint PRIMARY KEY, author bigint)"); copy(a, "posts", ((i, i % 10) for i in range(100)))
a.q("CREATE TABLE votes (id bigint PRIMARY KEY, post bigint)"); copy(a, "votes", ((i, 1000 + i) for i in range(500000)))
a.q("CREATE CACHE counted AS " + Q % "$1")
for _ in range(30):
    for author in range(10): a.q(Q % author)
time.sleep(.5); before = resident(a, "counted"); assert before == 10, before
a.q("TRUNCATE votes")
deadline = time.time() + 20
while (after := resident(a, "counted")) == before and time.time() < deadline: time.sleep(.1)
verdict(after < before, f"{before - after} of {before} resident keys were evicted by a TRUNCATE that changed none of them")
