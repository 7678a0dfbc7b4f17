"""After a shard has gone on without acknowledged writes, a token that covers them is still accepted, and the read lacks them.

What happens: five nodes, one shard. One replica is down while 20 rows are written. The other two lose their disks, and the runbook's `--accept-data-loss` is followed.
The sequencer kept its majority. The writer's token is accepted, and the read after it lacks the writer's rows, with no error.
What should: a token is honoured or gets 22023 (E8, B6), as it now does when the sequencer went back too.
Cause: epoch/src/cluster.rs `vouches_for` looks only at the sequencer's lineage, which an accepted loss of a shard does not cut.
"""
from di_support import *

c = Fleet(5, shards=1, threads=1); c.conn().q("CREATE TABLE t (id int PRIMARY KEY, v text)"); time.sleep(1)
st = c.status(); lagging, *lost = [i for i in range(5) if any(n["peer"] == c.peer(i) and n["id"] in st["shards"][0]["replicas"] for n in st["nodes"])]
c.stop(lagging, signal.SIGTERM); assert len(c.insert(lost[0], "t", range(19))) == 19
a = c.conn(lost[0]); a.q("INSERT INTO t VALUES (19, '')"); token = a.one("SHOW tributary.token"); time.sleep(.5)
c.stop_all()
if not CONTROL:
    for i in lost: shutil.rmtree(c.data(i))
    c.extra = {i: ["--accept-data-loss"] for i in range(5)}
for i in range(5): c.start(i)
assert c.wait_up(40); c.insert(lagging, "t", [100])
answer = c.t(lagging, f"SET tributary.token = '{token}'; SELECT count(*) FROM t WHERE id < 20")
assert isinstance(answer, list) or "22023" in answer, answer
verdict(isinstance(answer, list) and answer != [("20",)], f"with the token of 20 rows, the read gave {answer}")
