"""Stopping one node, even cleanly, makes *other*, healthy nodes answer without writes that were already acknowledged.

What happens: 12 nodes. One client writes on one node and, after each acknowledgement, reads on every other, as a pool does. One node gets SIGTERM, as in a
rolling restart (kill -9 does the same). If it was a relay, the nodes below it return old values for about 200 ms, with no error: dozens of writes are missed.
Those nodes never stalled, were not cut off, and stay `up`.

What should: docs/connections.md says that a connection can miss another's write only if *its* node stalls or is cut off, the README that "a write's reply waits until every
healthy node shows it", and ARCHITECTURE.md (invariant 6) that "only one that stalls without warning is left behind". To an app with a pool that is the third promise.

Cause: crates/epoch/src/relay/children.rs:117 gives up on a silent child after 150 ms, and with it on its whole subtree. The orphans look for another parent only
after 350 ms (SILENCE, crates/epoch/src/relay/mod.rs:35), and serve hits meanwhile. A relay that stops on purpose does not hand its children over either.
"""
from p_support import *

N = 12
c = Spread(N, threads=1, init=("--shards", "1"))
a = c.conn(0)
a.q("CREATE TABLE t (id int PRIMARY KEY, n int)"); a.q("INSERT INTO t VALUES (1, 0)"); a.q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")
bad = []
for victim in (5, 6, 7, 8):   # the relays are the first nodes that are not the sequencer's voters
    writer, readers = c.conn(c.status()["sequencer"]["leader"]), {i: c.conn(i) for i in range(N) if i != victim}
    threading.Timer(.3, c.p[victim].send_signal, [signal.SIGTERM]).start()
    end, missed = time.time() + 2.5, {}
    while time.time() < end:
        wrote = writer.t("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n")
        if isinstance(wrote, str): continue
        for r in readers.values(): r.start("SELECT n FROM t WHERE id = 1")
        for i, r in readers.items():
            try: stale = int(r.results()[0][0]) < int(wrote[0][0])
            except Err: continue
            if stale: missed[i] = missed.get(i, 0) + 1
    print(f"SIGTERM to node {victim}: reads that lacked an acknowledged write, by node: {missed}")
    if any(n >= 5 for n in missed.values()): bad.append(victim)   # a busy machine's own stall explains one or two
    c.stop(victim); c.start(victim); assert c.wait_up(); time.sleep(.7)
verdict(len(bad) >= 2, f"in {len(bad)} of 4 clean stops, nodes that were never touched missed acknowledged writes")
