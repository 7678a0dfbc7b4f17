"""If most voters crash and restart while one store is dead, the whole cluster stops until `resume`, though every shard kept a running majority.

What happens: five voters and three stores. One store dies, and writes go on. Three voters are killed, and started 2 s later on their own disks. The two other
stores never stopped, and answer at once. Yet no node serves: the sequencer is "waiting to hear from" the dead store. 6b053e90 recovered by itself.
What should: it waits "until a majority of every shard has answered" (runbook, changelog), and a crash beside a dead node recovers among five nodes or more (O4).
Cause: epoch/src/sequencer/inquest.rs `awaited`: `needs_one_complete` demands every replica of some shard, lest one of a majority be old and the other have been down.
It does so even if that majority has run all along, and has the latest state in memory. With three stores, one dead store is in every shard.
"""
from di_support import *

c = Fleet(8, shards=2, threads=1, extra={i: ["--role", "voter"] for i in range(5)})
c.conn(5).q("CREATE TABLE t (id int PRIMARY KEY, v text)"); c.insert(5, "t", range(10)); time.sleep(1)
if not CONTROL: c.stop(7)
time.sleep(2); assert len(c.insert(5, "t", range(10, 20))) == 10; time.sleep(1)
for i in range(3): c.stop(i)
time.sleep(2)
for i in range(3): c.start(i)
written = c.insert(5, "t", [99], 20)
verdict(not written, "writes went on" if written else f"no write in 20 s: {[l.strip() for l in c.cli('resume').stdout.splitlines() if 'waiting to hear' in l]}")
