"""Promise B6, B14: a write whose client has gone is not logged beyond the lease under which it arrived.

What happens: a node is cut off just as a COPY in batches reaches it. The client hangs up, empties the table through another node, and loads
it again there. When the cut ends, six seconds later, the abandoned rows land too, so they are there twice. No shard was cut off, and no node died.
What should: they never land, as those of a plain COPY do not, which is the control.
Cause: query/src/copy/load.rs, `send`, runs `insist` in a task that outlives the session, and that repeats its batch with a fresh `expires`.
"""
from hi_support import *

c = Spread(3, proxied=True, init=("--shards", "1")); c.conn(0).q("CREATE TABLE t (n int)"); time.sleep(2)
st = c.status(); far = st["sequencer"]["leader"]; near = next(i for i in range(3) if i not in (far, st["shards"][0]["leader"]))
first, second, lines = c.conn(near), c.conn(far), [f"{n}\n" for n in range(10)]
if not CONTROL: first.allow_batches()
first.start("COPY t FROM STDIN"); assert first.recv()[0] == b"G"
c.cut |= {(near, i) for i in range(3) if i != near}
first.send(b"d", "".join(lines).encode()); first.send(b"c", b""); time.sleep(1); first.close(); time.sleep(1)
insist(second, "DELETE FROM t"); second.q("COPY t FROM STDIN", lines); assert second.one("SELECT count(*) FROM t") == "10"
time.sleep(4); c.cut.clear(); assert c.wait_up(); time.sleep(3)
count = insist(second, "SELECT count(*) FROM t")[0][0]
verdict(count != "10", f"the table has {count} rows, where 10 were loaded")
