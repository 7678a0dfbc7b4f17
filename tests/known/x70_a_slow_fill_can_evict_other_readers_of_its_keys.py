"""If rows change during a fill, and their shard is then lost, other results that read those rows are evicted, though they lack no change.

They should stay in memory and be answered, as they are without that fill. Here one node is paused so that the fill is slow, and another,
which has answered already, takes some writes and is lost meanwhile.

Cause: to keep the fill, the changes since it began are pulled again. `gather` in crates/view/src/maintain/gather.rs takes a pull that is
late or fails to be so for every reader of its keys, even if it is of an epoch that only the newcomer needs.
"""
from k_support import *

ROWS, ONE, MANY = 200, "SELECT length(body) FROM posts WHERE id = %s", "SELECT length(body) FROM posts WHERE id = ANY(%s)"
c = Cluster(5, init=("--shards", "5", "--replicas", "1")); a, writers = c.conn(0, 120), [c.conn(0, 120) for _ in range(40)]
a.q("CREATE TABLE posts (id int PRIMARY KEY, body text)"); copy(a, "posts", ((i, "") for i in range(ROWS)))
a.q(f"CREATE CACHE one AS {ONE % '$1'}; CREATE CACHE many AS {MANY % '$1'}")
for _ in range(40):
    for i in range(len(writers)): a.q(ONE % i)
before = metrics(c, 0)["evictions_total"]
c.p[4].send_signal(signal.SIGSTOP)
a.start(MANY % f"'{set(range(ROWS))}'"); time.sleep(.1)
# Changes of this size do not ride along with their notices.
for i, writer in enumerate(writers): writer.start(f"UPDATE posts SET body = repeat(md5(id::text), 200) WHERE id = {i}")
time.sleep(.7); c.stop(3); c.p[4].send_signal(signal.SIGCONT)
assert len(a.results()) == ROWS
time.sleep(8)
evicted = metrics(c, 0)["evictions_total"] - before
verdict(evicted > 1, f"{evicted:.0f} results were evicted")
