"""A write for which a shard would store hundreds of megabytes takes every key of a cache out of memory, though it touches only one.

One node, and a cache that sorts by eighty expressions of a text. Another author's row of 8 MB arrives. The cache is thrown away and built
again, and here it is never ready until that row changes. One write whose rows, times the caches over them, come to several million on a shard
does the same.

The other keys should stay resident: "Reads of cached keys are never blocked by eviction or rebuilds."

Cause: crates/shard/src/machine/lapse.rs gives up the whole source, and shard/src/service/renew.rs gives it and its caches new ids.
"""
from k_support import *

Q = "SELECT id FROM posts WHERE author = %s ORDER BY " + ", ".join(f"coalesce(nullif(body, '{n}'), '')" for n in range(80)) + ", id LIMIT 5"
c = Cluster(1); a = c.conn(0, 300); a.q("SET statement_timeout = 0")
a.q("CREATE TABLE posts (id bigint PRIMARY KEY, author bigint, body text)"); copy(a, "posts", ((i, i % 10, "a post") for i in range(100)))
a.q("CREATE CACHE sorted AS " + Q % "$1")
for _ in range(30):
    for author in range(10): a.q(Q % author)
time.sleep(.5); before = resident(a, "sorted"); assert before == 10, before
a.q("INSERT INTO posts VALUES (1000, 1000, repeat('x', 8000000))"); time.sleep(2)
after = resident(a, "sorted")
verdict(after < before, f"{before - after} of {before} resident keys were evicted by a write that touched none of them")
