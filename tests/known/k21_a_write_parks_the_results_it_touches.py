"""A write can make the readers of the resident results that it touches wait. docs/failures.md describes this.

Only the 24 most read results for each thread take a write at once. The others are parked, and their next read is no immediate
hit: it waits for its own result to catch up, for at most half a second, and is then filled ahead of other misses.

It is neither refused for overload nor answered wrongly. Cause: crates/view/src/maintain/schedule.rs.
"""
from k_support import *

KEYS = 100
c = Cluster(1, threads=1); a = c.conn(0, 300)
a.q("CREATE TABLE posts (author bigint, id bigint, title text, PRIMARY KEY (author, id)); INSERT INTO posts VALUES (1, 1, 'a')")
a.q("CREATE TABLE follows (usr bigint, author bigint, PRIMARY KEY (usr, author))")
a.q(f"INSERT INTO follows SELECT n, 1 FROM generate_series(1, {KEYS}) n")
FEED = "SELECT p.id FROM follows f JOIN posts p ON p.author = f.author WHERE f.usr = %s ORDER BY p.id DESC LIMIT 5"
a.q("CREATE CACHE feed AS " + FEED % "$1")
def read_all():
    for key in range(1, KEYS + 1): a.q(FEED % key)
def waits(): return total(c, "statement_seconds_count")
for _ in range(30): read_all()
time.sleep(.5); assert resident(a, "feed") == KEYS

a.q("INSERT INTO posts VALUES (1, 2, 'b')")
before = waits(); read_all(); parked = waits() - before
verdict(parked, f"{parked:.0f} of {KEYS} resident results made their reader wait after a write")
