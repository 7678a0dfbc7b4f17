"""Promise Q1, B2: a subquery that chooses among ties has one result for its whole statement.

What happens: tx1, with the recipe that keeps the oldest copy by `(array_agg(id ORDER BY made))[1]`. Where copies have the same `made`, some
addresses have no row left. The table has over 32 MiB, and another connection inserts unrelated rows. There is no fault and no error.
What should: exactly one row of each address stays.
Cause: query/src/plan/copies.rs, `chooses_values`, ends with `_ => order.is_empty()`: it takes an aggregate with any ORDER BY to have no ties.
So the join runs it again for each block, and the ties fall otherwise.
"""
from tx_support import *

ROWS, ADDRESSES = 40000, 25000
RECIPES = ["DELETE FROM t USING (SELECT email, (array_agg(id ORDER BY made))[1] AS id FROM t GROUP BY email) k WHERE k.email = t.email AND k.id <> t.id"] * 2
cluster = Cluster(3, init=("--shards", "4")); c = cluster.conn(0, 120); c.q("SET statement_timeout = '60s'")

def insert_others(stop):
    w, n = cluster.conn(1, 120), 0
    while not stop.is_set() and n < 60000:
        w.t(f"INSERT INTO t SELECT -g, 'other' || g, repeat('y', 1500) FROM generate_series({n + 1}, {n + 1000}) g"); n += 1000

lost = 0
for recipe in RECIPES * (1 if CONTROL else 3):
    c.q("DROP TABLE IF EXISTS t"); c.q("CREATE TABLE t (id int PRIMARY KEY, email text, body text, made date DEFAULT '2024-01-01')")
    for k in range(0, ROWS, 10000): c.q(f"INSERT INTO t SELECT g, 'user' || g % {ADDRESSES}, repeat('x', 1500) FROM generate_series({k + 1}, {k + 10000}) g")
    stop = threading.Event(); others = threading.Thread(target=insert_others, args=(stop,))
    if CONTROL: stop.set()
    others.start(); time.sleep(.2); answer = ask(c, recipe); stop.set(); others.join()
    lost = ADDRESSES - int(c.one("SELECT count(DISTINCT email) FROM t WHERE id > 0"))
    print(f"{recipe[:60]}...: {answer}, where {ROWS - ADDRESSES} are spare; {lost} addresses have no row left")
    if lost: break
verdict(lost, f"{lost} addresses lost every row")
