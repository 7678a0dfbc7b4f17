"""Promise T6, Q1: a migration "locks the tables that it alters" (docs/transactions.md), and accepted statements do what they do in PostgreSQL.

What happens: while a migration swaps a table, another session makes a view of it. That does not wait, and both succeed. If the old table was
renamed, the view reads it for good, and misses every later row. If it was dropped with CASCADE, the acknowledged view is gone, with no notice to anyone.
What should: CREATE VIEW waits and reads the new table, as in PostgreSQL, or one of the two gets 40001.

Cause: gateway/src/session/ddl.rs, `alter_now`, waits only for leases on tables whose definitions change, and not on those that a new view reads.
At COMMIT, migration.rs applies the migration again on top, and `subjects` ignores views that come to depend on its tables.
"""
from tx_support import *

pair, wrong = Pair(1), []
for t, away in ("renamed", "ALTER TABLE renamed RENAME TO old"), ("dropped", "DROP TABLE dropped CASCADE"):
    race = [f"b: CREATE VIEW of_{t} AS SELECT id FROM {t}", "a: COMMIT"][::-1 if CONTROL else 1]
    ours, theirs = pair.play([f"CREATE TABLE {t} (id int); INSERT INTO {t} VALUES (1)"], ["a: BEGIN", "a: CREATE TABLE new (id bigint)",
        f"a: INSERT INTO new SELECT id FROM {t}", "a: " + away, f"a: ALTER TABLE new RENAME TO {t}", *race, f"b: INSERT INTO {t} VALUES (2)", f"b: SELECT count(*) FROM of_{t}"])
    assert theirs.answer("count") == [("2",)]
    if "ERROR 40001" not in ours.errors() and ours.answer("count") != [("2",)]: wrong.append(t)
verdict(wrong, f"a view that was made during a swap lacks the table's rows, or is gone: {wrong}")
