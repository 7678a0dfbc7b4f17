"""While one node is paused, two connections to the *same* healthy node go back. The sequencer's leader is sound throughout.

What happens: a node that leads nothing pauses, and a write waits for its lease. One connection of a pool ends a transaction (even BEGIN; SELECT 1; COMMIT) or takes an
advisory lock, and then reads the new value. The pool's next read, on another connection to that node, has the old one.
What should: a client's results only move forward, through a pool too (B5, B14).
Cause: gateway/src/session/control.rs, `commit`, and the other callers of `read_epoch` outside a plain query raise the session to `shown`, which has not settled.
`Views::settle` then lets that session have the unsettled answer (`ground.max(seen)`), while it takes other sessions back to the ground.
Fix: a transaction that wrote nothing should not raise its session. A session that cannot go back to the ground should wait until its answer has settled.
"""
from lib import *

CONTROL = bool(os.environ.get("CONTROL"))
c = Cluster(3, init=("--shards", "1")); admin = c.conn(0); READ, back = "SELECT n FROM counters WHERE id = 1", []
for sql in ["CREATE TABLE counters (id int PRIMARY KEY, n int)", "INSERT INTO counters VALUES (1, 0)", "CREATE CACHE counter AS SELECT n FROM counters WHERE id = $1"]: admin.q(sql)
for _ in range(5):
    st = json.loads(c.cli("status", "--json").stdout); root = st["sequencer"]["leader"] - 1
    victim = next(i for i in range(3) if i not in (root, st["shards"][0]["leader"] - 1))
    first, second, writer = [c.conn(root) for _ in range(3)]
    for _ in range(40): first.q(READ)
    c.p[victim].send_signal(signal.SIGSTOP); writer.start("UPDATE counters SET n = n + 1 WHERE id = 1"); time.sleep(.06)
    for sql in [] if CONTROL else ["BEGIN", "SELECT 1", "COMMIT"]: first.q(sql)
    earlier, later = int(first.one(READ)), int(second.one(READ))
    if later < earlier: back.append(f"{earlier} then {later}")
    writer.results(); c.p[victim].send_signal(signal.SIGCONT); time.sleep(2)
verdict(back, f"{len(back)} of 5 pairs of reads on one node went back: {back}")
