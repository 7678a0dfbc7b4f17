"""Promise E5, B8 (the brief's fifth), C1: a shard without a majority stops no other, and resident keys are served.

What happens: five nodes. Two are paused, so one shard loses its majority. An UPDATE of one row there, sent at that moment, gets 40003. From then on, for as
long as that shard is lost, its connection gets 40001 for every query of the table: for resident keys of other rows on sound shards too, and for every
transaction that writes them. DISCARD ALL does not help, and its token passes this to each connection that is given it. So a pool that was busy when
the shard went serves nothing of that table. 6b053e90 answered all of these.
What should: only what may depend on the write is refused. A key whose rows are all on other shards cannot.

Cause: gateway/src/session/vouch.rs, `depends_on`, goes by tables alone, although the `Doubt` names its shards; `is_vouched_for` turns off all hits.
"""
import itertools
from hi_support import *

c = Spread(5, init=("--shards", "5"), flags=("--thrift", "never"))
st = until(lambda: (st := c.status()) and st["sequencer"]["leader"] is not None and st, 30); here = st["sequencer"]["leader"]
lost = lambda pair: here not in pair and sum(set(pair) <= set(shard["replicas"]) for shard in st["shards"])
pair = min(filter(lost, itertools.combinations(range(5), 2)), key=lost)
fresh, ids = c.conn(here), range(1, 31)
fresh.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 30) g")
fresh.q("CREATE CACHE by_id AS SELECT n FROM t WHERE id = $1")
for id in [*ids] * 50: fresh.q(f"SELECT n FROM t WHERE id = {id}")
pool = {id: c.conn(here) for id in ids}
for i in pair: c.p[i].send_signal(signal.SIGSTOP)
if CONTROL: time.sleep(4)   # The loss is then known, so the writes get 40001.
jobs = {id: Job(lambda id=id: pool[id].t(f"UPDATE t SET n = 1 WHERE id = {id}")) for id in ids}
failed = [id for id in ids if ("40001" if CONTROL else "40003") in str(jobs[id].result())]
sound = [id for id in ids if succeeded(fresh.t(f"UPDATE t SET n = 2 WHERE id = {id}"))]
writer = pool[next(id for id in failed if id not in sound)]; writer.q("DISCARD ALL")
heir = c.conn(here); heir.q(f"SET tributary.token = '{writer.one('SHOW tributary.token')}'")
refusals = {name: [r for id in sound if (r := conn.t(f"SELECT n FROM t WHERE id = {id}")) != [("2",)]] for name, conn in
    [("another connection", fresh), ("the writer's", writer), ("one with its token", heir)]}
for name, all in refusals.items(): print(f"{name}: {len(all)} of {len(sound)} resident keys of sound shards refused", all[:1])
assert sound and not refusals["another connection"]
verdict(any(refusals.values()), "one write in doubt on a lost shard had the sound shards' resident keys refused")
