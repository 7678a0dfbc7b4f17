"""A write that ended with 40003 can land afterwards, on top of the same client's later, acknowledged write. So "find out" cannot be done.

What happens: a node's links hold its packets for a second, as in a short partition, after which TCP delivers them. `UPDATE t SET n = 1` there reaches a
statement_timeout of 500 ms, and gets 40003. The client moves to another node, does as docs/failures.md says and finds out that it was not applied, and writes
n = 2, which is acknowledged. A moment later the row reads 1. (With a firewall instead of a proxy it showed for timeouts up to 1 s; TCP gives up after 1.5 s.)

What should: promise 3 says that a client never sees results older than its own acknowledged writes, and the advice for 40003 is only sound if the write is by then
either in the log or unable to get there. Either give the write a deadline that shards enforce, as writes across shards have, or stop advising "find out".

Cause: crates/shard/src/client/outbox.rs:186. A one-shard `Request` carries no deadline, and expires only by a later request of the same node (crates/shard/src/machine/requests.rs:63).
"""
from p_support import *

c = Spread(3, proxied=True, threads=1, init=("--shards", "1"))
a = c.conn(0); a.q("CREATE TABLE t (id int PRIMARY KEY, n int)"); a.q("INSERT INTO t VALUES (1, 0)"); time.sleep(1)
st = c.status(); leader = st["shards"][0]["leader"]; gateway = next(i for i in range(3) if i not in (leader, st["sequencer"]["leader"]))
first, second = c.conn(gateway), c.conn(leader)
first.q("SET statement_timeout = 500"); token = first.one("SHOW tributary.token")
c.delay[gateway] = 1.4
told = first.t("UPDATE t SET n = 1 WHERE id = 1"); print("n = 1:", told)
assert isinstance(told, str)
second.q(f"SET tributary.token = '{token}'"); print("found:", second.one("SELECT n FROM t WHERE id = 1"))
second.q("UPDATE t SET n = 2 WHERE id = 1"); c.delay.clear(); time.sleep(3)
last = second.one("SELECT n FROM t WHERE id = 1")
verdict(last != "2", f"after n = 2 was acknowledged, the row reads {last}")
