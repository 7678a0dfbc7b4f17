"""A disk of an abandoned history that the earlier release wrote is taken as current by an upgraded cluster, and serves wrong rows.

Arguments: the program, and then that of 6b053e90 (or OLD in the environment).
What happens: under the earlier release, all disks are copied; the cluster runs on, and A's disk is copied again. The cluster is put back on the first copies, upgraded,
and acknowledges 100 rows. A alone is then restored from its later copy, under the new release. It comes `up`, and serves rolled-back rows in place of new ones.
What should: A catches up, or stops with "Two histories" (B15, B2, B3), as it does when the new release wrote both histories (CONTROL=1).
Cause: an upgraded replica has an empty pedigree (replica/src/apply/own_keys.rs), and pedigree.rs `compare` takes that for a blank log, so for kin. Yet the two can be told
apart: A has committed unmarked entries of a term, and at an index, where the others have a marked reign.
Fix: start an upgraded pedigree with its applied entry's term and mark zero, or have `Descent` say through which entry a log is unmarked.
"""
from di_support import *

NEW = os.path.abspath(sys.argv[1]); OLD = NEW if CONTROL else os.path.abspath(os.environ.get("OLD") or sys.argv[2])
A, B = 3, 1
# Both histories have to elect some shard's leader in the same term, which they mostly do.
for attempt in range(1 if CONTROL else 4):
    c = Fleet(4, shards=1, threads=1, binary=OLD); c.conn(A).q("CREATE TABLE t (id int PRIMARY KEY, v text)"); c.insert(A, "t", range(10))
    def start_all():
        for i in range(4): c.start(i)
        assert c.wait_up(); time.sleep(1)
    c.stop_all()
    for i in range(4): c.copy_disk(i)
    start_all(); c.insert(B, "t", range(100, 150)); time.sleep(.5)
    for i in range(3): c.stop(i)
    c.stop(A, signal.SIGTERM); c.copy_disk(A, "later")
    for i in range(4): c.put_back(i)
    c.bin = NEW
    start_all(); acked = set(c.insert(B, "t", range(200, 300))) | set(range(10)); assert len(acked) == 110; time.sleep(1)
    c.stop(A); c.put_back(A, "later"); c.start(A); time.sleep(5)
    seen = {i: c.ids(i, "t", 5) for i in c.alive()}
    wrong = {i: f"lacks {len(acked - rows)} acknowledged rows, and has {len(rows - acked)} others" for i, rows in seen.items() if isinstance(rows, set) and rows != acked}
    print(c.layout(B), "exits:", [c.p[i].poll() for i in range(4)], c.errors(A, 1))
    if wrong: verdict(True, f"attempt {attempt + 1}: {wrong}")
    c.close()
verdict(False, "every node that answered had the acknowledged rows")
