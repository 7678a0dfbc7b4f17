"""A write can make the resident results that it touches wait, or leave memory. docs/failures.md and docs/limits.md describe both.

1. Only the 24 most read results for each thread take a write at once. The others are parked, and their next read is no immediate
   hit: it waits for the result to catch up, for at most half a second, and is then filled ahead of other misses.
2. A result whose update takes too much work (about 30 ms while a write waits for it, 270 ms otherwise) is dropped, and filled when next read.

Neither is refused for overload or answered wrongly. Cause, in crates/view/src/maintain: `schedule.rs` and the limits in `job.rs`.
"""
from k_support import *

KEYS = 100
c = Cluster(1, threads=1); a = c.conn(0, 300)
a.q("CREATE TABLE posts (author bigint, id bigint, title text, PRIMARY KEY (author, id)); INSERT INTO posts VALUES (1, 1, 'a'), (2, 1, 'a')")
a.q("CREATE TABLE follows (usr bigint, author bigint, PRIMARY KEY (usr, author))")
a.q(f"INSERT INTO follows SELECT n, 1 FROM generate_series(1, {KEYS}) n; INSERT INTO follows VALUES (0, 2)")
FEED = "SELECT p.id FROM follows f JOIN posts p ON p.author = f.author WHERE f.usr = %s ORDER BY p.id DESC LIMIT 5"
DIGEST = "SELECT md5(string_agg(md5(repeat(p.title, 100000) || f.usr), ',' ORDER BY p.id)) FROM follows f JOIN posts p ON p.author = f.author WHERE f.usr = %s"
a.q("CREATE CACHE feed AS " + FEED % "$1"); a.q("CREATE CACHE digest AS " + DIGEST % "$1")
def read_all():
    for key in range(1, KEYS + 1): a.q(FEED % key)
def waits(): return total(c, "statement_seconds_count")
for _ in range(30): read_all(); a.q(DIGEST % 0)
time.sleep(.5); assert (resident(a, "feed"), resident(a, "digest")) == (KEYS, 1)

a.q("INSERT INTO posts VALUES (1, 2, 'b')")
before = waits(); read_all(); parked = waits() - before
before = total(c, "evictions_total")
a.q("INSERT INTO posts SELECT 2, n, repeat('x', 100) FROM generate_series(2, 20) n"); a.q(DIGEST % 0); time.sleep(.5)
dropped = total(c, "evictions_total") - before
verdict(parked or dropped, f"{parked:.0f} of {KEYS} resident results made their reader wait after a write, and {dropped:.0f} costly one was dropped")
