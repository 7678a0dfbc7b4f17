"""Promise T2, T11: locked rows hold at COMMIT, and whoever has lost a lock never commits. docs/transactions.md: "A lock is lost if your node is cut off
or paused for a second. The transaction then gets 40001. So do what cannot be undone, such as sending mail, only after COMMIT."

What happens: a transaction locks a row FOR UPDATE and writes nothing. Its node is cut off. Another transaction gets the same lock, changes the row and
commits. The first then sends COMMIT, and is told that it has committed, so its client goes on to act on a row that it did not hold.
What should: 40001, as a transaction with a write gets.

Cause: query/src/transaction/commit.rs, `commit`: with no ops, it only calls `Locker::check`, which reads a flag that is set once the shard's leader
has told this node of the loss. A node that is cut off, or has just woken, has not been told. It has to ask the leaders that keep its locks.
"""
from hi_support import *

c = Spread(3, proxied=True, init=("--shards", "3"))
first, second = c.conn(0), c.conn(1)
second.q("CREATE TABLE orders (id int PRIMARY KEY, state text); INSERT INTO orders VALUES (1, 'paid')")
first.q("BEGIN"); print("first locks:", first.q("SELECT state FROM orders WHERE id = 1 FOR UPDATE"))
if not CONTROL: c.cut |= {(0, 1), (0, 2)}
def take():
    answer = second.t("BEGIN; SELECT state FROM orders WHERE id = 1 FOR UPDATE NOWAIT; UPDATE orders SET state = 'refunded' WHERE id = 1; COMMIT")
    second.t("ROLLBACK"); return succeeded(answer)
taken = until(take, 2 if CONTROL else 20); print("second has locked the row, changed it and committed:", bool(taken))
assert taken or CONTROL, "the lock was never freed"
answer = first.t("COMMIT"); print("first's COMMIT:", first.tag if succeeded(answer) else answer)
verdict(taken and succeeded(answer), "COMMIT succeeded although another transaction had taken its row lock and changed the row")
