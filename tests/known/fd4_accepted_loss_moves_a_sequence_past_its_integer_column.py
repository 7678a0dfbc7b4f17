"""After `--accept-data-loss`, a sequence whose numbers the app puts in an `integer` column is past 2^31, so every insert fails.

What happens: `CREATE SEQUENCE s` is a bigint by default, and the app inserts `nextval('s')` into an integer key, as ORMs do. After an accepted loss the sequence
has skipped 2^36, and each insert gets 22003 until someone calls `setval`. 6b053e90 went on.
What should: the runbook's procedure ends its failure (O25). The skip is documented, but not that it can stop an app.
Cause: epoch/src/sequencer/rebuild.rs `skips_after_loss` goes by the sequence's own range. One that is still below 2^31 could skip an eighth of what is left below that.
"""
from ad_support import *

c = Nodes(3, threads=1, init=("--shards", "1")); INSERT = "INSERT INTO t VALUES (nextval('s')) RETURNING id"
c.conn().q("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s"); c.conn().q(INSERT); time.sleep(1)
c.stop_all()
if not CONTROL:
    shutil.rmtree(c.data(1)); shutil.rmtree(c.data(2)); c.extra = {i: ["--accept-data-loss"] for i in range(3)}
for i in range(3): c.start(i)
assert c.wait_up(40)
answer = c.until(0, INSERT, 3); assert isinstance(answer, list) or "22003" in answer, answer
verdict("22003" in answer, f"the insert gave {answer}")
