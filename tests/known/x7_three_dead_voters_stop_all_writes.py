"""With seven replicas of each shard, three dead nodes stop all writes if they are the sequencer's voters, of which there are only five.

Every shard still has four of its seven. The sequencer should have at least as many voters as a shard has replicas.
"""
from d_support import *

c = Nodes(7, threads=1, init=["--shards", "1", "--replicas", "7"], flags=["--no-auto-split"])
c.conn().q("CREATE TABLE t (id serial PRIMARY KEY)")
for voter in c.status()["sequencer"]["replicas"][:3]:
    c.stop(next(i for i in c.p if c.peer(i) == next(n["peer"] for n in c.status(c.alive()[-1])["nodes"] if n["id"] == voter)))
wrote = c.until(c.alive()[0], "INSERT INTO t DEFAULT VALUES", 15)
verdict(wrote != [], f"with four of seven nodes running, a write gets {wrote}")
