"""A node whose store lacks its MANIFEST, or has a damaged CURRENT, stops at every start. So does one that lacks a middle file of its log.

It should set the disk aside and be refilled by the others. Breaks: docs/runbook.md, that the same command line restarts a node, whatever is on its disk.
"""
import glob
from d_support import *

def files(pattern): return sorted(glob.glob(f"{c.data(2)}/**/{pattern}", recursive=True))
def no_manifest():
    for path in files("MANIFEST-*"): os.remove(path)
def damaged_current():
    for path in files("CURRENT"): open(path, "w").write("MANIFEST-999999\n")
def no_middle_log_file():
    logs = files("*.raftlog"); assert len(logs) >= 3, logs
    os.remove(logs[-2])

stuck = []
for damage in (no_manifest, damaged_current, no_middle_log_file):
    c = Nodes(3, init=["--shards", "1"]); c.conn().q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.conn().q("CREATE TABLE ballast (body text)")
    for _ in range(20 if damage is no_middle_log_file else 0): c.conn().q("INSERT INTO ballast VALUES (repeat('x', 4000000))")
    c.stop(2, signal.SIGTERM); damage(); end, rows = time.time() + 15, None
    while rows != [("1",)] and time.time() < end:
        if 2 not in c.alive(): c.start(2)
        time.sleep(.5); rows = c.t(2, "SELECT id FROM t")
    if rows != [("1",)]: stuck.append(damage.__name__); print(damage.__name__, c.log(2, 1).strip())
    c.close()
verdict(stuck, f"the node does not come back from: {stuck}")
