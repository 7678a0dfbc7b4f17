"""A move to a node that has no room is tried for ever. The group is never repaired, and not even draining that node ends it.

What happens: three stores. A fourth with a nearly full disk joins, and then two sound ones. The fourth is chosen for a replica, refuses it as documented, and runs on.
One of the first three dies for good. The group that is "moving" to the fourth never replaces its dead replica, and `drain` of the dead node never ends.
Nor does `drain` of the full one. `status` shows every running node `up`, and nothing stopped.
What should: after `drain`, or `--rebuild-after`, every group has all its replicas, since two sound stores are free (O5, O25, O27).
Cause: fleet/src/placement.rs `repair` calls a move off only if the newcomer has been *down* for `--rebuild-after`, and `may_move` refuses a group that is moving.
replica/src/snapshot.rs `receive` tells nobody of its refusal.
Fix: call a move off when its newcomer is draining, refuses, or makes no progress, and pass that node over for a while.
It needs `unshare -rm`, for a small file system.
"""
from di_support import *

c = Fleet(3, shards=1, flags=["--rebuild-after", "5"]); outgrow_the_log(c)
start_on_small_disk(c, 3, 2000 if CONTROL else 60); assert until(lambda: "4:up" in c.layout(), 30), c.log(3)
c.stop(2); time.sleep(10); print(c.layout())
c.add(4); c.add(5)
dead = c.run("drain", "--node", "3", seconds=30); full = c.run("drain", "--node", "4", seconds=25)
print("drain of the dead node:", dead, "\ndrain of the full node:", full, "\n" + c.layout(), c.errors(3, 1))
verdict(dead[0] != 0 or full[0] != 0, f"the drain of the dead node exits with {dead[0]}, and that of the full one with {full[0]}")
