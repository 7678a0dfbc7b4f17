"""While a node lacks a majority, every plain SELECT through it takes a second, even if the cluster has no cache.

What happens: two of three nodes are down. PostgreSQL is well, and the third node relays. Each read takes a second, for as long as that lasts, so a page of
    thirty queries takes half a minute. On the last release they took a millisecond.
What should: such a node "relays its reads, and each commit through it waits a second" (crates/follow/README.md). A relayed read waits "some milliseconds" (docs/follow.md; F8, F20).
Cause: gateway/src/relay/mod.rs, `finish`, now calls `owe_what_is_shown` after any read. Without the sequencer `may_hide_commits` holds, no barrier passes
    and no voter is vacant, so `await_everywhere` waits out a whole lease each time.
Fix: document it with `monotonic_reads = off` as the remedy, or remember a snapshot that has already been waited out.
CONTROL=1 stops only one node.
"""
from ke_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE t (id int PRIMARY KEY)"); front = Front(pg, nodes=3); c = front.session()
for i in [1] if CONTROL else [1, 2]: front.stop(i)
time.sleep(5)
times = [timed(c, "SELECT random() FROM t")[1] for _ in range(6)]
verdict(min(times) > .9, f"six relayed reads took {[round(it, 3) for it in times]} s")
