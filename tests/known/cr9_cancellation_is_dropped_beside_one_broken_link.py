"""Promise E14, L2: cancelling works through any node.

What happens: the link between two nodes of three is broken. Both are `up` and serve reads and writes. A DELETE waits for a row lock on one, and a
balancer takes its cancellation to the other. That closes the connection as if it had acted. The DELETE goes on waiting, and commits later.
What should: 57014, and the row stays.

Cause: gateway/src/cancel.rs, `anywhere`, asks each peer once, directly. Unlike reads and writes, it takes no way round a broken link.
"""
from hi_support import *

c = Spread(3, proxied=True, init=("--shards", "3"))
middle = until(lambda: (st := c.status()) and st["sequencer"]["leader"] is not None and st, 30)["sequencer"]["leader"]
mine, other = (middle + 1) % 3, (middle + 2) % 3
holder = c.conn(middle); holder.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 30) g")
if not CONTROL: c.cut.add((mine, other))
time.sleep(4)
for i in range(3): insist(c.conn(i), "UPDATE t SET n = n + 1")
print("all nodes write, and are", [it["state"] for it in c.status(middle)["nodes"].values()])
holder.q("BEGIN"); holder.q("SELECT * FROM t WHERE id = 1 FOR UPDATE")
client = c.conn(mine); job = Job(lambda: client.t("DELETE FROM t WHERE id = 1 RETURNING id")); time.sleep(1)
assert job.is_alive(), job.value
with socket.create_connection(("127.0.0.1", c.sql(other)), 10) as s:
    s.sendall(struct.pack("!II", 8 + len(client.key), 80877102) + client.key); s.recv(1)
job.join(3); holder.q("COMMIT")
print("the cancelled DELETE:", job.result())
verdict(succeeded(job.result()), "a DELETE that was cancelled through another node went on, and committed")
