"""Two natural ways to carry the token are accepted, and silently fail to carry the write.

What happens: a client writes on one node and reads on another that is a moment behind, carrying the token. It gets the value from before its own write, with no error, if
 1. the token is asked for in the write's own round trip (`UPDATE ...; SHOW tributary.token`, or the same in a pipeline). It is made before that write commits, so it does not cover it;
 2. the token is set with `SELECT set_config(...)`, the only form that takes a parameter, as the first statement of a READ ONLY or REPEATABLE READ transaction. That
    SELECT has fixed the snapshot. The next read dutifully waits for the node to catch up, and then answers from the old snapshot.

What should: docs/connections.md: "The second connection then sees all that the first has seen or written, or gets 40001". That is all that keeps the third promise behind a pool.
Refusing would do: `SHOW tributary.token` while writes are buffered, and a token that is later than the open snapshot.

Cause: the token is only `Progress::epoch` (crates/gateway/src/session/progress.rs:18), which knows nothing of buffered writes, and a snapshot is never compared with it
(crates/gateway/src/session/read.rs:99).
"""
from p_support import *

c = Spread(3, proxied=True, threads=1, init=("--shards", "1"))
a = c.conn(0)
a.q("CREATE TABLE t (id int PRIMARY KEY, n int)"); a.q("INSERT INTO t VALUES (1, 0)"); a.q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")
READ, WRITE, SHOW = "SELECT n FROM t WHERE id = 1", "UPDATE t SET n = n + 1 WHERE id = 1", "SHOW tributary.token"
SET, CALL = "SET tributary.token = '@'", "SELECT set_config('tributary.token', '@', false)"
bad = []
for name, give, take in [("as documented", [WRITE, SHOW], [SET, READ]),
                         ("SHOW in the write's query", [WRITE + "; " + SHOW], [SET, READ]),
                         ("set_config under READ ONLY", [WRITE, SHOW], ["BEGIN READ ONLY", CALL, READ]),
                         ("set_config under REPEATABLE READ", [WRITE, SHOW], ["BEGIN ISOLATION LEVEL REPEATABLE READ", CALL, READ])]:
    st = c.status(); lead = st["sequencer"]["leader"]; behind = next(i for i in range(3) if i not in (lead, st["shards"][0]["leader"]))
    w, r = c.conn(lead), c.conn(behind); before = w.one(READ)
    assert until(lambda: r.t(READ) == [(before,)], 5)
    c.delay[behind] = .4
    try:
        token = [w.q(sql) for sql in give][-1][0][0]
        got = [r.q(sql.replace("@", token)) for sql in take][-1][0][0]
    except Err as e: got = f"refused: {e}"
    print(f"{name}: wrote {int(before) + 1}, read {got}")
    if got == before: bad.append(name)
    c.delay.clear(); w.close(); r.close(); time.sleep(1); assert c.wait_up()
verdict(bad, "the client missed its own write despite the token: " + "; ".join(bad) if bad else "every token held")
