"""What is left of rf2: above READ COMMITTED, a long lone COPY into a serial table gets 40001 if shards split while a LOCK TABLE waits behind it.

Nothing is loaded, and nobody has had the table. The fix for qa4 caused it.
The message shows that the rows went to the transaction and its old snapshot, so the second send was held too or not made. Why was not traced.
CONTROL=1 leaves out the LOCK, and CONTROL=split the splits.
"""
from lib import *
control = os.environ.get("CONTROL")
c = Cluster(3, init=("--shards", "4")); a, w, l = c.conn(0), c.conn(0), c.conn(1)
a.q("CREATE TABLE t (id serial PRIMARY KEY, v int); CREATE TABLE o (id serial PRIMARY KEY)"); w.q("SET default_transaction_isolation = 'repeatable read'")
w.start("COPY t (v) FROM STDIN"); assert w.recv()[0] == b"G"; w.send(b"d", b"1\n" * 500); time.sleep(.5)
if control != "1": l.start("BEGIN; LOCK TABLE t; COMMIT"); time.sleep(.2)
for s in [] if control == "split" else json.loads(c.cli("status", "--json").stdout)["shards"]: assert c.cli("split", "--shard", str(s["shard"])).returncode == 0
end = time.time() + 9
while time.time() < end: a.q("INSERT INTO o DEFAULT VALUES"); time.sleep(.05)
w.send(b"c", b"")
try: w.results(); error = None
except Err as e: error = e
verdict(error, f"the COPY ended with {error}, and loaded {a.one('SELECT count(*) FROM t')} rows")
