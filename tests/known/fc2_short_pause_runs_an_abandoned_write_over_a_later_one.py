"""Promise B6, B14, L2: no write is started for a client that has hung up.

What happens: hi1, with a pause of 0.17 s. A client gives up after 30 ms, closes its connection, and writes again through another node. That
write is logged at once, and acknowledged when the paused node wakes. The node then reads the old statement with the end of its connection
behind it, and runs it. The client reads 'new', and later 'old' for good.
What should: the abandoned statement is not begun. It is not after a pause of 1 s, which is the control.
Cause: host/src/workers/stalls.rs ignores a stall of under 250 ms, since "no write is acknowledged without a node that stands still for less".
But the later write takes its place in the log during the stall, and only its acknowledgement waits.
"""
from hi_support import *

c = Spread(3, proxied=True, init=("--shards", "3"))
c.conn(0).q("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(0, 99), 'none'")
for attempt in range(4):   # A busy machine may stretch a pause.
    assert c.wait_up(); time.sleep(1.5)
    far = c.status()["sequencer"]["leader"]; near = (far + 1) % 3; keys = range(20 * attempt, 20 * attempt + 20)
    first, second = {key: c.conn(near) for key in keys}, {key: c.conn(far) for key in keys}
    c.p[near].send_signal(signal.SIGSTOP); threading.Timer(1 if CONTROL else .17, c.p[near].send_signal, [signal.SIGCONT]).start(); time.sleep(.01)
    for key in keys: first[key].start(f"UPDATE t SET v = 'old' WHERE id = {key}")
    time.sleep(.03)
    for key in keys: first[key].close()
    jobs = {key: Job(lambda key=key: second[key].t(f"UPDATE t SET v = 'new' WHERE id = {key}")) for key in keys}
    done = [key for key in keys if succeeded(jobs[key].result())]; time.sleep(1.5)
    lost = [key for key in done if insist(second[key], f"SELECT v FROM t WHERE id = {key}") == [("old",)]]
    if lost: break
verdict(lost, f"{len(lost)} of {len(done)} acknowledged writes were overwritten by abandoned ones")
