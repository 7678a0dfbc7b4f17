"""A node whose `store/` is a volume of its own never starts again after one damaged file, and its sound log is moved away.

What happens: docs/operations.md allows a volume at `store/` ("or mount its volume"). On damage the node renames `raft/`, and then fails to rename the mount point: "Device or
resource busy". Each further start, which systemd makes every 2 s, fails too and adds another `damaged-N`. One disk fault, with that layout.
What should (O1, O11, O25): the same command line restarts a node whatever is on its disk. "It moves corrupt data to damaged-* by itself."
Cause: tributary/src/data_dir.rs `set_aside` renames the two directories, although label.rs `is_vacant` expects them to be mount points.
Fix: set a mount point's files aside within it.
Needs root. It mounts only in a mount namespace of its own.
"""
import os, sys
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
from op_support import *

cluster = Cluster(3); cluster.conn().q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"); cluster.stop(2, signal.SIGTERM)
node = cluster.dir + "/node2"; store = node + "/store"
if not CONTROL: subprocess.run(["mount", "--bind", store, store], check=True); atexit.register(subprocess.run, ["umount", "-l", store])
cluster.start(2); assert cluster.wait_up(); cluster.stop(2, signal.SIGTERM)
open(store + "/CURRENT", "r+b").write(b"L")   # One bit of "MANIFEST-…".
for _ in range(3):
    cluster.start(2); time.sleep(3)
    if 2 in cluster.alive(): break
print(cluster.log(2, 1).strip(), sorted(os.listdir(node)))
verdict(2 not in cluster.alive() or not cluster.wait_up(), "the node does not come up in three starts, though the other two are sound")
