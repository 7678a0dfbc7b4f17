"""Promise B6, B14: a write whose client has gone is not logged beyond the lease under which it arrived.

What happens: a node is cut off just as a client sends it two updates in one query. The client hangs up, and goes to another node. Well after
the first node's lease has ended, it finds the write missing, writes again, and reads that back. When the cut ends, seconds after the client left,
the old write lands on top. No shard was cut off, and no node died. A write of one row is fenced, which is the control.
What should: the abandoned write never lands.
"""
from hi_support import *

c = Spread(5, proxied=True, init=("--shards", "5"))
c.conn(0).q("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 200), 'none'"); time.sleep(2)
far = c.status()["sequencer"]["leader"]; near = (far + 1) % 5
KEYS = range(1, 21)
write = lambda key, v: ";".join(f"UPDATE t SET v = '{v}' WHERE id = {id}" for id in [key, key + 100][:1 if CONTROL else 2])
read = lambda conn, key: insist(conn, f"SELECT v FROM t WHERE id = {key}")[0][0]
first, second = {key: c.conn(near) for key in KEYS}, {key: c.conn(far) for key in KEYS}
c.cut |= {(near, i) for i in range(5) if i != near}; began = time.time()
for key in KEYS: first[key].start(write(key, "old"))
time.sleep(.1)
for key in KEYS: first[key].close()
time.sleep(1.2)
def again(key):
    conn = second[key]
    return read(conn, key) == "none" and succeeded(conn.t(write(key, "new"))) and read(conn, key) == "new"
jobs = {key: Job(lambda key=key: again(key)) for key in KEYS}
done = [key for key in KEYS if jobs[key].result() is True]; assert done
time.sleep(max(0, began + 2.5 - time.time())); c.cut.clear(); cut = time.time() - began
assert c.wait_up(); time.sleep(2)
lost = [key for key in done if read(second[key], key) == "old"]
verdict(lost, f"after a cut of {cut:.1f} s, {len(lost)} of {len(done)} acknowledged writes were overwritten by abandoned ones")
