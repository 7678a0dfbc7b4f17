"""While PostgreSQL is silent, a session that allows old answers hangs at its BEGIN.

What happens: a session has `tributary.max_staleness = '60s'` and has read from a cache. PostgreSQL is paused. Its lone reads are answered, but BEGIN gets no answer, so a driver that puts every read in a
transaction gets nothing from the setting. And a session that has only ever read in transactions is ended when PostgreSQL crashes. Before BEGIN was sent at once, both were answered.
What should: old answers, for as long as the session allows (docs/follow.md, F10).
Cause: gateway/src/relay/local/messages.rs `run_batch` relays a BEGIN unless `lost` is set. Once the lease has lapsed the vetting is allowed its age, so nothing looks for the loss first. And a relayed
BEGIN or COMMIT counts as something relayed since the last vetting.
CONTROL=1 leaves out BEGIN and COMMIT.
"""
from po_support import *

os.environ["TRIBUTARY_MAX_STALENESS"] = "60s"
rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY, n int)", "INSERT INTO items VALUES (1, 5)"])
READ = "SELECT n FROM items WHERE id = 1"
def read(c):
    out = []
    for sql in [READ] if CONTROL else ["BEGIN", READ, "COMMIT"]:
        if out in ([], ["5"]): out += c.do(sql, 8)
    return out
rig.node.connect().must("CREATE CACHE c AS SELECT n FROM items WHERE id = $1")
first, second = rig.node.connect(), rig.node.connect()
for c in first, second:
    c.must("SET tributary.max_staleness = '60s'"); assert rig.keep(c, Q(READ)) and read(c) == ["5"]
pids = [rig.pg.p.pid, *map(int, rig.admin.must("SELECT pid FROM pg_stat_activity"))]
def tell(sig):
    for pid in pids:
        try: os.kill(pid, sig)
        except ProcessLookupError: pass
try: tell(signal.SIGSTOP); time.sleep(3); paused = read(first)
finally: tell(signal.SIGCONT)
time.sleep(2); assert rig.keep(second, Q(READ)) and read(second) == ["5"]
rig.pg.stop(signal.SIGQUIT); time.sleep(2); crashed = read(second)
verdict([paused, crashed] != [["5"]] * 2, f"a read gave {paused} with PostgreSQL paused, and {crashed} after its crash")
