"""Evicting or dropping one large cache blocks the reads of resident keys of every OTHER cache, until they fail with 40001.

Three healthy, nearly idle nodes with --cache-memory 2GiB. One node holds two million small results of the cache `big`. Four
clients there read one resident count of the cache `counts`, whose table nobody writes, and one client inserts into a third table.
Then `EVICT CACHE big`, and after a refill `DROP CACHE big`. The count's readers stand still for about 2.5 s for each million
results that go (0.8 s with the default 256MiB), and end with "40001 statement timeout".

They should go on being answered at once. It breaks promise 5: "Reads of cached keys are never blocked by eviction or rebuilds."

Cause, in crates/view/src:
1. maintain/mod.rs:374 `evict_where` evicts all its victims in one go, in the maintainer's task (from :338 for a dropped or renewed cache,
   :354 for EVICT, :278 after falling behind, and maintain/step.rs:128 and :145 after a pull that took 200 ms). `done` stands still
   meanwhile, so once any write settles, resident.rs:191 (`floor <= done`) turns every hit on that node into a fill.
2. That fill then offers its result to the stalled maintainer, and its flight stays open in the queue (serve/fill.rs:275). After the
   next write its answer is too old for later readers, who wait for the flight to END (serve/fill.rs:194, host/src/flights.rs:84).
   So they are blocked for the whole stall, although their own fill would take microseconds.
"""
from k_support import *

BIG = "SELECT voter FROM votes WHERE thread = $1 ORDER BY voter DESC LIMIT 5"
COUNT = "SELECT count(*) FROM likes WHERE post = %s"
c = Cluster(3, flags=["--cache-memory", "2GiB"]); a = c.conn(0, 300)
a.q("CREATE TABLE votes (thread bigint, voter bigint, PRIMARY KEY (thread, voter))")
a.q("CREATE TABLE likes (post bigint, who bigint, PRIMARY KEY (post, who)); CREATE TABLE log (id bigint PRIMARY KEY)")
a.q("INSERT INTO likes VALUES (1, 1), (1, 2), (1, 3)")
a.q("CREATE CACHE big AS " + BIG); a.q("CREATE CACHE counts AS " + COUNT % "$1")
seen, ids = [], iter(range(1 << 60))
for statement in ["EVICT CACHE big", "DROP CACHE big"]:
    read_keys(c, 0, BIG, range(2_000_000)); keys = resident(a, "big"); assert keys > 1_000_000, keys
    readers = [Watcher(c, 0, COUNT % 1) for _ in range(4)]; writer = Probe(c, 1, lambda n: f"INSERT INTO log VALUES ({next(ids)})")
    time.sleep(1); quiet = time.time(); time.sleep(2); start = time.time()
    print(f"{keys} keys of big are resident. The count, before: {summary(readers, quiet, start)}")
    assert max(during(readers, quiet, start)[0]) < .25, "the machine is too busy to tell"
    print(f"{statement}: {a.t(statement) or 'ok'} after {time.time() - start:.1f} s"); time.sleep(max(1, start + 8 - time.time()))
    for r in readers: r.stop()
    writer.done = True; times, errors = during(readers, start)
    print(f"  the count meanwhile: {summary(readers, start)}")
    assert all(r[2] == [("3",)] or isinstance(r[2], str) for w in readers for r in w.log), "a wrong count"
    if errors or max(times) > .5: seen.append(f"{statement} blocked a resident key of another cache for {max(times):.1f} s ({len(errors)} refused)")
verdict(seen, "; ".join(seen) or "hits went on while a large cache was evicted and dropped")
