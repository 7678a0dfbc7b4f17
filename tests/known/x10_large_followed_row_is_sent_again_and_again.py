"""When following, a row of 70 to 300 MB is too large to store, but is sent to the shards again at each retry, and a node grows by gigabytes.

It should be refused before it is sent, and its table's queries relayed.
"""
from f_support import *

pg = Postgres(); front = Front(pg, nodes=3); app, c = pg.conn(timeout=120), front.session()
c.q("CREATE TABLE files (id int PRIMARY KEY, body text)"); c.q("CREATE CACHE file AS SELECT body FROM files WHERE id = $1")
assert front.warm(c, "SELECT body FROM files WHERE id = 1")
app.q("INSERT INTO files VALUES (2, repeat('xxxxxxxxxx', 25000000))")
peak = lambda: max(front.mem(i, "VmHWM") for i in front.p)
until(lambda: peak() > 2048, 60)
verdict(peak() > 2048 or len(front.alive()) < 3, f"beside one row of 250 MB a node reached {peak()} MiB")
