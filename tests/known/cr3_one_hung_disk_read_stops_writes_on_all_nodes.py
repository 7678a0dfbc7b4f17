"""Promise E4, E15, O20, O3: writes resume within 2 s of one node's failure; "slow disks ... under a majority slow their shard" (docs/failures.md), and
not those under a minority; and `status`, `safe to stop` and /upz are true.

What happens: on one node of three, reads of the store hang, as on a bad sector or a stuck volume, while its log still syncs. That node goes on leading.
Writes to its shards fail on every node for as long as the read hangs, even those to a small table that is all in memory. `status` says that all three are
`up`, none slow and each safe to stop, and /upz says 200. If its syncs hang instead, others take over within a second.
What should: the node hands over what it leads, and is shown as behind.

Cause: replica/src/replica/lead.rs, `tick_leader` and `avoid_stragglers`, look only at the log's syncs, and fleet/src/steward.rs, `measure_lag`, only at
what is logged. Nothing looks at how far the applier has got, and one applier serves several groups.
"""
from cr_support import *
import urllib.request

c = Mixed("sss", init=("--shards", "3")); conn = c.conn(0)
conn.q("CREATE TABLE big (id int PRIMARY KEY, n int, pad text); CREATE TABLE small (id int PRIMARY KEY)")
conn.load("big", (f"{i}\t0\t{os.urandom(100).hex()}\n" for i in range(20000)))
for i in range(3): c.p[i].send_signal(signal.SIGTERM)   # So that the rows are on disk, and no longer in memory.
for i in range(3): c.p[i].wait(); c.start(i)
assert c.wait_up(); time.sleep(2)
def pick():
    st = c.status(); return st and next((it for it in st["shards"] if it["leader"] not in (None, st["sequencer"]["leader"])), None)
shard = until(pick, 30); bad = shard["leader"]; other = (bad + 1) % 3; conn = c.conn(other)
keys = [row[0] for row in conn.q(f"SELECT g FROM generate_series(1, 19999) g WHERE tributary_shard_of(g) = {shard['shard']}")]
probe = Probe(c, other, lambda n: f"INSERT INTO small VALUES ({keys[n]})", .02); time.sleep(.5)
c.disk(bad, sync=HANG) if CONTROL else c.disk(bad, read=HANG, under="store")
probe.reset(); Job(lambda: conn.t(f"UPDATE big SET n = 1 WHERE id = {keys[1234]}")); time.sleep(float(os.environ.get("LENGTH", 12)))
print(f"node {bad} led shard {shard['shard']}; inserts into another table, through node {other}: {probe}")
st = c.status(other); print("nodes:", [(it["state"], it["slow"], it["safe_to_stop"]) for it in st["nodes"].values()], "leaders:", [it["leader"] for it in st["shards"]])
try: print("/upz:", urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{c.sql(bad) + 2}/upz", timeout=3).status)
except OSError as error: print("/upz:", error)
verdict(probe.worst() > 8, f"with one disk of three hung, writes stopped for {probe.worst():.1f} s")
