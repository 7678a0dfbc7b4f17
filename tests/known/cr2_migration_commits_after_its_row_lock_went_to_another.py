"""Promise T11, and invariant 11 of ARCHITECTURE.md: whoever has lost a lock cannot commit.

What happens: two deployments take turns by locking a row FOR UPDATE, as migration tools do. The first replaces a view, and its node is paused for a
second or two. The second gets the lock, installs its own view and commits. Long after the first's node has woken and heard that the lock is lost, the first
sends COMMIT. That succeeds, and its view replaces the second's. The same goes for any DDL that locks no table: roles, enums, caches, DROP VIEW.
What should: 40001, and the second's view stays.

Cause: query/src/transaction/hold.rs, `commit_with`, returns `Needless` if there are no ops, without a look at the transaction's locks, and
gateway/src/session/migration.rs then swaps the catalog with no pass. The swap has to be staked on the shards that keep the locks, as one with rows is.
"""
from hi_support import *

c = Spread(3, init=("--shards", "3"))
first, second = c.conn(0), c.conn(1)
second.q("CREATE TABLE migration_lock (id int PRIMARY KEY); INSERT INTO migration_lock VALUES (1); CREATE VIEW v AS SELECT 0 AS version")
LOCK = "BEGIN; SELECT id FROM migration_lock WHERE id = 1 FOR UPDATE NOWAIT"
first.q(LOCK); first.q("CREATE OR REPLACE VIEW v AS SELECT 1 AS version")
if not CONTROL: c.p[0].send_signal(signal.SIGSTOP)
def take():
    answer = second.t(LOCK + "; CREATE OR REPLACE VIEW v AS SELECT 2 AS version; COMMIT"); second.t("ROLLBACK"); return succeeded(answer)
taken = until(take, 2 if CONTROL else 20); print("second has taken the lock and committed version 2:", bool(taken))
assert taken or CONTROL, "the lock was never freed"
c.p[0].send_signal(signal.SIGCONT); assert c.wait_up(); time.sleep(2)
answer = first.t("COMMIT"); print("first's COMMIT:", first.tag if succeeded(answer) else answer)
print("the view is now version", insist(second, "SELECT version FROM v")[0][0])
verdict(taken and succeeded(answer), "a migration that had lost its lock committed, over the next holder's")
