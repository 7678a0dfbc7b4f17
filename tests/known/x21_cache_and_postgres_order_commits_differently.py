"""When following, a cache can show one commit without another, although PostgreSQL itself showed the second without the first.

PostgreSQL makes commits visible in another order than that of its log if the first stalls in between, as it does here, waiting for a standby. The caches
take them in the log's order, as a standby does. No session goes back, but two clients can disagree about which came first.
The follower should publish only sets of commits that one of PostgreSQL's snapshots showed (follow/src/follower/rounds.rs, `batch_length`).
Breaks: docs/history-check.md, that there is one order of writes.
"""
from f_support import *

READ = "SELECT who FROM marks WHERE board = 1 ORDER BY who"
pg = Postgres(settings=["synchronous_standby_names=nobody", "synchronous_commit=local"]); front = Front(pg); c, direct, first = front.session(), pg.conn(), pg.conn()
c.q("CREATE TABLE marks (board int, who text, PRIMARY KEY (board, who))"); c.q("CREATE CACHE marked AS SELECT who FROM marks WHERE board = $1 ORDER BY who")
assert front.warm(c, READ)
# Each commit is too large to share a batch with the other.
write = lambda who: f"INSERT INTO marks SELECT generate_series(1, 20000), '{who}'"
first.q("SET synchronous_commit = on"); first.start(write("first"))
assert until(lambda: direct.q("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
direct.q(write("second")); upstream = direct.q(READ); assert upstream == [("second",)]
first.cancel(); first.results(); seen = []
until(lambda: seen.append(c.q(READ)) or len(seen[-1]) == 2, pause=0)
verdict([("first",)] in seen, f"PostgreSQL showed {upstream}, and the node then {sorted(set(map(tuple, seen)), key=len)}")
