"""A herd on one key is not coalesced if its readers name it in lists that differ, and the query limits the whole list's rows.

Such a list is one key, as is one of over a hundred elements, or one whose rows are counted together. So each reader's list is a miss
of its own, and reads the common element's rows again. A list without these is split, and its elements' fills are shared.

Cause: `find_list` in crates/plan/src/lower.rs splits only a result that is the union of its elements' results.
"""
from k_support import *

HERD, VOTES = 20, 2000
QUERY = "SELECT v.thread, max(u.karma) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = ANY(%s) GROUP BY v.thread ORDER BY v.thread LIMIT 10"
c = Cluster(1); a = c.conn(0, 300)
a.q("CREATE TABLE votes (thread bigint, voter bigint, PRIMARY KEY (thread, voter)); CREATE TABLE users (id bigint PRIMARY KEY, karma int)")
copy(a, "users", ((i, i % 100) for i in range(VOTES))); copy(a, "votes", ((1, i) for i in range(VOTES)))
a.q("CREATE CACHE many AS " + QUERY % "$1")
conns, before = [c.conn(0, 300) for _ in range(HERD)], total(c, "upqueries_total")
for i, conn in enumerate(conns): conn.start(QUERY % f"'{{1,{i + 2}}}'")
for conn in conns:
    try: assert conn.results() == [("1", "99")]
    except Err as e: assert e.code == "40001", e
fills = round((total(c, "upqueries_total") - before) / VOTES)
verdict(fills > 1, f"{HERD} lists read their common key {fills} times")
