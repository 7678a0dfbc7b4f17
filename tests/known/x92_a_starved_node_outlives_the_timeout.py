"""On a node that is starved of CPU, a small write that reads can end seconds after its `statement_timeout`.

Three nodes share one core with busy loops, while large writes keep their stores flushing. A statement should end within a second
of its timeout. But it reads the node's own replica on its own task, where no timer can end it, and may wait there for a lock whose
holder has no core. Cause: `without_waiting` in crates/shard/src/service/reads.rs, and `scan` in crates/store/src/rocks/mod.rs.
"""
import random
from lib import *

HOGS, SECONDS, TIMEOUT, GRACE = 40, 180, 1, 1
c = Cluster(3, init=["--shards", "6"]); a = c.conn(0, 120); a.q("SET statement_timeout = 0")
a.q("CREATE TABLE t (id bigint PRIMARY KEY, k int, n int, pad text); INSERT INTO t SELECT g, g % 100, 0, '' FROM generate_series(1, 20000) g")
a.q("CREATE TABLE w (id bigint PRIMARY KEY, k int, pad text)")
for table in "tw": a.q(f"CREATE CACHE c{table} AS SELECT count(*) FROM {table} WHERE k = $1")

cores = os.sched_getaffinity(0); core = min(cores)
for p in c.p.values(): subprocess.run(["taskset", "-apc", str(core), str(p.pid)], capture_output=True)
os.sched_setaffinity(0, cores - {core} or cores)
hogs = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for _ in range(HOGS)]
atexit.register(lambda: [p.kill() for p in hogs])

fresh = lambda: random.randrange(1 << 20, 1 << 60)
SMALL = [lambda: f"UPDATE t SET n = n + 1 WHERE id IN (2, 3, 4, {random.randrange(5, 99)})",
         lambda: f"UPDATE t SET n = n + 1 WHERE k = {random.randrange(100)} AND id < 2000"]
LARGE = [lambda: f"INSERT INTO w SELECT {fresh()} + g, g, 'x' FROM generate_series(1, 200000) g",
         lambda: f"INSERT INTO w VALUES ({fresh()}, 1, repeat('x', 20000000))",
         lambda: "UPDATE t SET pad = md5(pad) WHERE id > 1000"]
times, end = [0], time.time() + SECONDS
def client(node, statement):
    conn = c.conn(node, 240); conn.t(f"SET statement_timeout = '{TIMEOUT}s'")
    while time.time() < end and max(times) <= TIMEOUT + GRACE:
        began = time.time(); conn.t(statement())
        if statement in SMALL: times.append(time.time() - began)
        time.sleep(.05)
clients = [threading.Thread(target=client, args=it) for it in [*enumerate(LARGE), *((node, it) for node in range(3) for it in SMALL)]]
for it in clients: it.start()
for it in clients: it.join()
verdict(max(times) > TIMEOUT + GRACE, f"the slowest of {len(times) - 1} small writes took {max(times):.1f} s, with a timeout of {TIMEOUT} s")
