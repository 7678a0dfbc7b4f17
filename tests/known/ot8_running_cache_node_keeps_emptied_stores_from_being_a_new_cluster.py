"""To restore a backup, the operator empties every store and runs `init`. It waits for ever, and names no reason, because a cache node was still running.

What happens: the cache node, which an autoscaler owns and which holds no data, greets the empty stores with the old cluster's charter, and they write it to their disks.
`init` says "starting the sequencer" and never returns, also once the cache node is stopped and the stores are restarted. Nothing says to empty them once more.
It takes only the plain way back to a backup on the same machines, in a cluster that has cache nodes.
What should (O9, O25, C3): `init` makes the new cluster, or says which node knows of an older one, and what to do. The manual does not say to stop cache nodes first.
Cause: fleet/src/charter.rs `on_hello` adopts any caller's charter. fleet/src/admin.rs `init_step` then answers "starting the sequencer" although it starts none (`fresh` is false).
Fix: say so in `init_step`, with the way out, and in docs/backup.md.
"""
from op_support import *

cluster = Cluster(3); cluster.conn().q("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"); file = scratch() + "/backup"
assert cluster.cli("backup", file).returncode == 0
flags = cluster.flags; cluster.flags = flags + ["--role", "cache"]; cluster.start(3); cluster.flags = flags; assert cluster.wait_up()
if CONTROL: cluster.stop(3)
for i in range(3): cluster.stop(i); shutil.rmtree(f"{cluster.dir}/node{i}")
init = lambda: command("init", "--peer", cluster.peer(0), "--nodes", "3", seconds=8)
for i in range(3): cluster.start(i)
time.sleep(4); status, said = init(); print("init:", status, repr(said))
if status is None:
    for i in range(4): cluster.stop(i)
    for i in range(3): cluster.start(i)
    status, more = init(); said += more; print("with the cache node stopped:", status, repr(more))
if status == 0: assert cluster.cli("restore", file).returncode == 0
verdict(status is None and "cluster" not in said, "init waits for ever on three emptied stores, and does not say why")
