"""Promise T10: advisory locks behave as PostgreSQL's. One call is undone by one unlock.

What happens: SELECT pg_advisory_lock(id) FROM jobs waits for a lock while the table is swapped. It succeeds, and the client unlocks each id once.
It still holds them all, so others wait until its connection ends.
What should: the query succeeds and holds each lock once, or fails. In PostgreSQL the swap would have waited.

Cause: gateway/src/session/mod.rs, `bind_and_run`, runs a refused query again if the catalog has changed (`is_outdated`), and does not give back
the session's locks that the first run took. tx12 is the same symptom from the rerun of a batch of writes.
"""
from co_support import *

c = Cluster(1); a, b = c.conn(), c.conn()
MAKE = "CREATE TABLE jobs (id int PRIMARY KEY, v int); INSERT INTO jobs VALUES (1, 0), (2, 0)"
a.q(MAKE); a.q("SELECT pg_advisory_lock(2)")
job = Job(lambda: b.t("SELECT pg_advisory_lock(id), v FROM jobs ORDER BY id")); time.sleep(.5); assert job.is_alive(), job.value
swap = Job(lambda: [] if CONTROL else c.conn().t("DROP TABLE jobs; " + MAKE)); swap.join(3)
a.q("SELECT pg_advisory_unlock(2)"); print("locks:", job.result()); assert succeeded(swap.result()), swap.value
print("unlocks:", b.q("SELECT pg_advisory_unlock(1), pg_advisory_unlock(2)"))
free = a.q("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"); print("another can take them:", free)
verdict(succeeded(job.value) and free != [("t", "t")], "a session still holds locks that it took once and released once")
