"""The usual `id = ANY(ARRAY(SELECT ...))` fails with 53200 on a table of 20,000 narrow rows.

What happens: a batched DELETE of 10,000 ids, and a count with 3,000 values, get "An uncached statement may hold 256 MiB". The array takes under 1 MiB.
What should: PostgreSQL's rows (Q1), as the same statements give with IN (SELECT ...). No documented limit is near.
Cause: the subquery's one array is appended to every row of the table, and each row is charged for all of it (Applying::next, query/src/exec/apply.rs).
"""
from t_support import *

conn = Cluster(1).conn()
conn.q("CREATE TABLE events (id int PRIMARY KEY, v int); INSERT INTO events SELECT g, g FROM generate_series(1, 20000) g")
among = lambda n: ("IN (%s)" if os.environ.get("CONTROL") else "= ANY(ARRAY(%s))") % f"SELECT id FROM events ORDER BY id LIMIT {n}"
answers = [ask(conn, f"SELECT count(*) FROM events WHERE v {among(3000)}"), ask(conn, f"DELETE FROM events WHERE id {among(10000)}")]
verdict(answers != [[("3000",)], "DELETE 10000"], f"the answers were {answers}")
