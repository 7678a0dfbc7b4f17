"""Promise Q1, E12: a write that waited acts on the rows that it does in PostgreSQL 15.

What happens: a transaction moves a file between two folders of its owner. `UPDATE … WHERE folder IN (SELECT … WHERE owner = files.owner)` waits
for it, and then skips the file, which matches both before and after. So do `DELETE` and `FOR UPDATE`. Before the fix of tx22 they did not.
What should: the row is changed. PostgreSQL 15 makes a join only of an `IN` that is not correlated, and evaluates this one again.
Cause: query/src/plan/recheck.rs, `links_of`, takes every `IN` for a join, since the binder has made an `EXISTS` of it.
"""
from tx_support import *

pair, wrong = Pair(1), []
setup = ["DROP TABLE IF EXISTS folders, files", "CREATE TABLE folders (id int PRIMARY KEY, owner int); INSERT INTO folders VALUES (1, 7), (2, 7)",
         "CREATE TABLE files (id int PRIMARY KEY, folder int, owner int, n int); INSERT INTO files VALUES (1, 1, 7, 0)"]
WHERE = "WHERE folder IN (SELECT id FROM folders WHERE owner = files.owner)"
for sql in f"UPDATE files SET n = 1 {WHERE}", f"DELETE FROM files {WHERE}", f"SELECT id FROM files {WHERE} FOR UPDATE":
    ours, theirs = pair.play(setup, ["a: BEGIN", "a: UPDATE files SET folder = 2", *["a: COMMIT"] * CONTROL, "b: BEGIN", "b: " + sql, "a: COMMIT", "b: COMMIT"], patience=.7)
    if ours.answer(WHERE) != theirs.answer(WHERE): wrong.append(sql.split()[0])
verdict(wrong, f"a row that matched throughout was skipped by {wrong}")
