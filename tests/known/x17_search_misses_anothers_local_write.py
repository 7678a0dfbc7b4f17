"""A searching write misses a row that another session was told of under synchronous_commit = local.

What happens: the sequencer's links are slow. One session inserts a row with `synchronous_commit = local`, and is answered once the
shard's majority has it. Another session then sends `DELETE ... WHERE usr = 7`, is told `DELETE 0`, and the row stays for good.

What should: the DELETE finds the row, or is refused, as in PostgreSQL. (docs/connections.md says that others may not yet see such a write.)

Cause: crates/epoch/src/confirm.rs asks only the sequencer, which has yet to hear of the write. A fix would ask every shard's leader
before each search, and so refuse all searching writes while any one shard has no leader.
"""
from p_support import *

c = Spread(3, proxied=True, threads=1, init=("--shards", "6"))
a = c.conn(0); a.q("CREATE TABLE s (id int PRIMARY KEY, usr int)"); time.sleep(2)
st = c.status(); lead = st["sequencer"]["leader"]; shard = next(s for s in st["shards"] if s["leader"] != lead)
key = next(k for k in range(1, 999) if int(a.one(f"SELECT tributary_shard_of({k})")) == shard["shard"])
writer, deleter = c.conn(shard["leader"]), c.conn(lead)
writer.q("SET synchronous_commit = local")
missed = 0
for _ in range(5):
    c.delay[lead] = .15
    writer.q(f"INSERT INTO s VALUES ({key}, 7)")
    missed += deleter.t("DELETE FROM s WHERE usr = 7") == [] and deleter.tag == "DELETE 0"
    c.delay.clear(); time.sleep(1); writer.q(f"DELETE FROM s WHERE id = {key}")
verdict(missed, f"{missed} of 5 DELETEs missed the row")
