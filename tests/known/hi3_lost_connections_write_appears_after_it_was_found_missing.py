"""Promise E2: after a lost connection, a client cannot find out what became of its write.

What happens: a shard loses its majority, and a client that has sent it a payment closes its connection. On another, a resident key says that there is
    no payment. When the shard returns, there is one.
What should: what the client finds stays true. But PostgreSQL does the same, as the first part shows with a lock in place of the lost shard.
Cause: nothing ties the second connection to the first. journal/bugs/hi3-a-dead-nodes-write-overwrote-a-later-one.md says why no fix can keep E5 and B8.
CONTROL=1 waits until the loss is known, so that the writes are refused.
"""
import f_support
from hi_support import *

TABLE, paid = "CREATE TABLE payments (id int PRIMARY KEY)", lambda conn, id: conn.one(f"SELECT count(*) FROM payments WHERE id = {id}") == "1"
pg = f_support.Postgres(); reader, writer = pg.conn(), pg.conn()
reader.q(TABLE); reader.q("BEGIN; LOCK payments IN SHARE MODE"); writer.start("INSERT INTO payments VALUES (1)")
assert until(lambda: reader.one("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1", 20)
writer.close(); assert not paid(reader, 1); reader.q("COMMIT")
assert until(lambda: paid(reader, 1), 20), "PostgreSQL dropped the write"

c = Spread(5, init=("--shards", "5"), flags=("--thrift", "never"))
reader, ids = c.conn(0), range(1, 41)
reader.q(TABLE); reader.q("CREATE CACHE paid AS SELECT count(*) FROM payments WHERE id = $1")
def victims():
    "A shard's leader, and its followers, whom the sequencer can spare."
    st = c.status()
    for shard in st["shards"] if st else []:
        rest = set(shard["replicas"]) - {shard["leader"]}
        if len(rest) == 2 and 2 * len(rest & set(st["sequencer"]["replicas"])) < len(st["sequencer"]["replicas"]): return shard["leader"], rest
here, pair = until(victims, 30)
reader, writers = c.conn(here), {id: c.conn(here) for id in ids}
for id in [*ids] * 50: paid(reader, id)
for i in pair: c.p[i].send_signal(signal.SIGSTOP)
if CONTROL: time.sleep(6)
for id in ids: writers[id].start(f"INSERT INTO payments VALUES ({id})")
time.sleep(3)
for id in ids: writers[id].close()
time.sleep(3)
missing = [id for id in ids if answered(c, here, f"SELECT count(*) FROM payments WHERE id = {id}") == [("0",)]]
for i in pair: c.p[i].send_signal(signal.SIGCONT)
late = until(lambda: [id for id in missing if reader.t(f"SELECT count(*) FROM payments WHERE id = {id}") == [("1",)]], 15) or []
verdict(late, f"{len(late)} of {len(missing)} payments that were found missing appeared later")
