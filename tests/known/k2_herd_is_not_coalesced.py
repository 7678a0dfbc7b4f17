"""A herd on one evicted key is not coalesced if its reads are in a snapshot transaction, or name the key in a list.

Five idle nodes; 300 connections read one evicted key at the same moment. The key is a thread with 5,000 votes, joined to users, so one
fill is about 5,000 upqueries (tributary_upqueries_total). Plain SELECTs share one fill. But each reader makes a fill of its own when

- the SELECT is in BEGIN READ ONLY (what Spring's readOnly, pgjdbc's setReadOnly and many read pools send), REPEATABLE READ or SERIALIZABLE.
  Such reads also never make a key resident, and never ask its owner, so the flood goes on for as long as the herd does: an
  application that reads only in such transactions has a hit rate of 0, although docs/transactions.md says "Caches serve a transaction until it writes";
- the key is one element of `= ANY($1)`, beside others that differ from page to page, as an ORM's preload of a viral thread is.

Part of the herd is then refused with "40001 a node is overloaded". There should be at most one fill for each node
(docs/scenarios.md; ARCHITECTURE.md: "other readers of the key share that fill").

Cause: crates/view/src/serve/mod.rs:60 sends At::Exactly to `read_once` (serve/fill.rs:208), which joins no flight, records no read and
keeps nothing. serve/list.rs:109 evaluates a list's missing parts with `read_priced`, which joins no flight either.
"""
from k_support import *

NODES, HERD, VOTES = 5, 300, 5000
ONE = "SELECT max(u.karma) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = %s"
MANY = "SELECT v.thread, max(u.karma) FROM votes v JOIN users u ON u.id = v.voter WHERE v.thread = ANY(%s) GROUP BY v.thread"
c = Cluster(NODES, threads=1); a = c.conn(0, 300)
a.q("CREATE TABLE votes (thread bigint, voter bigint, PRIMARY KEY (thread, voter)); CREATE TABLE users (id bigint PRIMARY KEY, karma int)")
copy(a, "users", ((i, i % 100) for i in range(VOTES)))
copy(a, "votes", [(1, i) for i in range(VOTES)] + [(t, t % 50) for t in range(2, 3000)])
a.q("CREATE CACHE one AS " + ONE % "$1"); a.q("CREATE CACHE many AS " + MANY % "$1")
conns = [c.conn(i % NODES) for i in range(HERD)]
for t in range(2, 1500): conns[t % NODES].q(MANY % f"'{{{t},{t + 1},{t + 2}}}'")  # ordinary pages, before the thread goes viral

def herd(sql, clients):
    "Upqueries, and how many readers were refused."
    before, refused = total(c, "upqueries_total"), 0
    for i, k in enumerate(clients): k.start(sql(i))
    for k in clients:
        try: assert any(row[-1] == "99" for row in k.results()), "a wrong answer"
        except Err as e: assert e.code == "40001", e; refused += 1; k.t("ROLLBACK")
    time.sleep(.3); return total(c, "upqueries_total") - before, refused

a.q("EVICT CACHE one"); fill = herd(lambda i: ONE % 1, conns[:1])[0]; assert fill >= VOTES
seen = []
for name, cache, sql in [
    ("plain", "one", lambda i: ONE % 1),
    ("BEGIN READ ONLY", "one", lambda i: f"BEGIN READ ONLY; {ONE % 1}; COMMIT"),
    ("REPEATABLE READ", "one", lambda i: f"BEGIN ISOLATION LEVEL REPEATABLE READ; {ONE % 1}; COMMIT"),
    ("in a list", "many", lambda i: MANY % f"'{{1,{i + 2},{i + 500}}}'"),
]:
    a.q("EVICT CACHE " + cache); waves = [herd(sql, conns) for _ in range(3)]
    fills = [round(upqueries / fill) for upqueries, _ in waves]
    print(f"{name}: fills' worth of upqueries in three waves of {HERD} reads {fills}, refused {[w[1] for w in waves]}, keys resident {resident(a, cache)}")
    if sum(fills) > 6 * NODES: seen.append(f"{name}: {sum(fills)} fills")  # two for each node and wave is generous
verdict(seen, "; ".join(seen) or "every herd shared its fills")
