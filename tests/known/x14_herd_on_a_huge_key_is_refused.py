"""Ninety readers of one key that is too large to keep each compute it alone, and nearly all are refused.

The key is a thread with 1.2 million votes, joined to their voters. One reader alone is answered. A fill should be shared even if it is not kept.
"""
from k_support import *

VOTES, HERD = 1_200_000, 90
QUERY = "SELECT max(u.karma) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = %s"
c = Cluster(3); a = c.conn(0, 300)
a.q("CREATE TABLE votes (thread bigint, voter bigint, PRIMARY KEY (thread, voter)); CREATE TABLE users (id bigint PRIMARY KEY, karma int)")
copy(a, "users", ((i, i % 100) for i in range(VOTES))); copy(a, "votes", ((1, i) for i in range(VOTES)))
a.q("CREATE CACHE karma AS " + QUERY % "$1")
conns = [c.conn(i % 3, 300) for i in range(HERD)]
for conn in conns: conn.q("SET statement_timeout = '60s'")
assert conns[0].one(QUERY % 1) == "99"
a.q("EVICT CACHE karma"); refused = 0
for conn in conns: conn.start(QUERY % 1)
for conn in conns:
    try: assert conn.results() == [("99",)]
    except Err: refused += 1
verdict(refused, f"{refused} of {HERD} readers were refused")
