"""Promise T3: no level allows an anomaly that PostgreSQL forbids.

What happens: under a savepoint, `a` asks whether all imported amounts are numbers, learns from the error that one is not, and files a complaint.
Meanwhile `b` sees that there is no complaint, and mends the amount. Both are SERIALIZABLE, and both commit. No serial order gives that.
What should: one gets 40001, as in PostgreSQL, and as here if the cast is in the select list (the control).

Cause: query/src/tables/witness.rs, `scan` and `lookup`, record evidence only from pages that come back. A filter runs on the shard, so its error
returns before anything is recorded. A failed read has to guard all that it searched, or doom the transaction's writes.
"""
from tx_support import *

READ = "SELECT amount::int FROM imports" if CONTROL else "SELECT id FROM imports WHERE amount::int < 0"
ours, theirs = Pair(1).play(["CREATE TABLE imports (id int PRIMARY KEY, amount text); INSERT INTO imports VALUES (1, 'ten'); CREATE TABLE complaints (id int PRIMARY KEY)"], [
    "a: BEGIN ISOLATION LEVEL SERIALIZABLE", "a: SAVEPOINT s", "a: " + READ, "a: ROLLBACK TO s",
    "b: BEGIN ISOLATION LEVEL SERIALIZABLE", "b: SELECT count(*) FROM complaints", "b: UPDATE imports SET amount = '10' WHERE id = 1", "b: COMMIT",
    "a: INSERT INTO complaints VALUES (1)", "a: COMMIT"])
both = lambda play: play.answer("a: COMMIT") == play.answer("b: COMMIT") == "COMMIT"
assert not both(theirs)
verdict(both(ours), "two SERIALIZABLE transactions committed a write skew")
