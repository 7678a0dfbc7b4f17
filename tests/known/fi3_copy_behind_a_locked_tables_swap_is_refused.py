"""A COPY that waits behind LOCK TABLE is refused with 40001 if the holder swaps the table. Other writes that wait there go to the new table.

What happens: a migration begins with LOCK TABLE, as docs/transactions.md advises. A lone COPY arrives and waits. The migration replaces the table, and the COPY fails.
What should: it loads into the new table, as in PostgreSQL. Contention at READ COMMITTED gives no 40001 (T10, Q1).
Cause: gateway/src/session/copy.rs, `start_copy`: a COPY that begins its transaction waits only for leases before it takes its data, and LOCK TABLE has none.
It meets the table's lock only once it cannot be bound again. Inside BEGIN (the control) it locks the table first.
"""
from tx_support import *

setup = ["CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)"]
swap = "CREATE TABLE n (id int PRIMARY KEY); INSERT INTO n SELECT * FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"
steps = ["a: BEGIN", "a: LOCK t", *["b: BEGIN"] * CONTROL, "b: COPY t FROM STDIN <<< 2", "a: " + swap, "a: COMMIT", *["b: COMMIT"] * CONTROL, "b: SELECT id FROM t ORDER BY 1"]
ours, theirs = Pair().play(setup, steps)
verdict(ours.answers != theirs.answers, f"the COPY got {ours.answer('COPY')}; in PostgreSQL {theirs.answer('COPY')}")
