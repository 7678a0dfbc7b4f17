"""A spare node that once lacked room is passed over long after it has been given some, though no other node can take the dead node's replicas.

What happens: three nodes, one dead. Its replacement has too small a disk for a while, and is then started on a large one. Only the move under way ends.
The shards stay on two replicas for 16 times `--rebuild-after` (80 s here, 16 minutes by default, and longer after each further try). 6b053e90 repaired all in 2 s.
What should: every shard gets all its replicas (O5).
Cause: fleet/src/placement.rs `Planner::new` leaves a shunned node out of `free` even for a repair that has no other target, and moves.rs forgives neither a restart nor a move that ends.
It needs `unshare -rm`, for a small file system.
"""
from di_support import *

c = Fleet(3, shards=3, threads=1, flags=["--rebuild-after", "5"]); outgrow_the_log(c)
c.stop(2); time.sleep(6)
start_on_small_disk(c, 3, 60); assert until(lambda: "4:up" in c.layout(), 30), c.log(3)
time.sleep(3 if CONTROL else 24)
c.stop(3, signal.SIGTERM); c.start(3)
verdict(not until(lambda: not c.short_shards(), 35, .5), f"within 35 s of its getting room: {c.layout()}")
