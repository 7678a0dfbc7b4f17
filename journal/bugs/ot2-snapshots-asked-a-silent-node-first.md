# ot2: a backup or a dump waited five seconds for each table

**Found by** an outside test of the operator's tools.

**How it showed.** With one node of three paused, a backup of 500 tiny tables went on at one table every 5 s.

**Cause.** Each table's read of a shard began at the same replica, and only that read's next page remembered which had answered.

**Fix.** The snapshot remembers which holders failed their last read, and asks those last.

**Test.** `a_silent_holder_is_waited_for_once_and_not_for_every_table`. Without the fix, its 100 tables take 500 simulated seconds, and with it 5.

**Cost.** Four uncontended locks for each page, beside a call to another node.
