"""A `pg_advisory_lock` that fails with 57014 or 40001 leaves its session holding the lock.

What happens: a cancellation or timeout comes while a free lock is being taken. The statement fails, so its client never unlocks,
but the lock stays held for as long as the (pooled) connection lives.
What should: a failed call holds nothing; 40001 means that nothing happened (E1, T10, L2).
Cause: after the grant the statement can still be interrupted, above all in its implicit commit. There query/src/transaction/commit.rs
asks the keepers of the locks, unshielded, and reports a timeout as a lost lock.
"""
from lib import *
import random
cluster = Cluster(3)
other, leaks, failures = cluster.conn(1), [], 0
for key in range(150):
    conn, delay = cluster.conn(key % 3), random.random() * random.choice([.001, .004, .015])
    timer = threading.Timer(delay, conn.cancel if key % 2 and not os.environ.get("CONTROL") else int)
    if not key % 2 and not os.environ.get("CONTROL"): conn.q(f"SET statement_timeout = {1 + int(delay * 1000)}")
    timer.start(); answer = conn.t(f"SELECT pg_advisory_lock({key})"); timer.join()
    if answer[6:11] in ("57014", "40001"):
        failures += 1
        held = lambda: other.one(f"SELECT pg_try_advisory_xact_lock({key})") == "f"
        if held() and (time.sleep(1.5) or held()): leaks.append(answer)
    conn.close()
    if len(leaks) >= 5: break
verdict(leaks, f"{len(leaks)} of {failures} failed calls kept their lock: {set(leaks)}")
