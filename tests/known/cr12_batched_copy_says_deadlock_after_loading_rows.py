"""Promise E1. docs/transactions.md: "After 40001 or 40P01, nothing has happened: run the transaction again."

What happens: a batched COPY has committed thousands of rows when its last batch deadlocks with a transaction. It fails with 40P01, and the rows stay.
What should: a code that invites no retry, as for a refusal after rows were loaded.

Cause: query/src/copy, `CopyIn::report`, turns 40001 into 40003 once rows have been loaded, but leaves 40P01 as it is.
"""
from co_support import *

c = Cluster(1, init=("--shards", "1")); loader, first, second = c.conn(), c.conn(), c.conn()
loader.q("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (0), (1), (2), (3); CREATE TABLE t (parent int REFERENCES parents, note text)")
if not CONTROL: loader.q("SET tributary.copy_in_batches = on")
lock = lambda conn, id: conn.t(f"SELECT * FROM parents WHERE id = {id} FOR UPDATE")
first.q("BEGIN"); lock(first, 2); second.q("BEGIN"); lock(second, 3)
copy = Job(lambda: loader.t("COPY t FROM STDIN", [f"{parent}\t{'x' * 200}\n" for parent in [0] * 20000 + [1, 2, 3]])); time.sleep(3)
other = Job(lambda: (lock(second, 1), second.t("ROLLBACK"))); time.sleep(1); first.q("ROLLBACK")
answer = copy.result(); print("COPY:", answer, "\nthe transaction:", other.result()[0])
rows = int(loader.one("SELECT count(*) FROM t")); print("rows:", rows)
verdict("40P01" in answer and rows, "COPY failed with 40P01 and left rows")
