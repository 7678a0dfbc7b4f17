"""After two schemas are imported, a view of the second reads the first's rows, and a foreign key cascades from the wrong table. Both imports exit 0, and neither is listed.

What happens: the report says "schema b: left out; --schema imports it". Each definition is offered as text, and its names are looked up among all that the cluster has.
- `b.total` reads the view `b.amounts`, which is refused since `a.amounts` has its name. `total` is taken all the same, and adds up a's rows.
- `b.orders` refers to `public.users`, which was not imported. The key is made to what was `a.users`, so deleting a user of a deletes orders of b.
Plain use.
What should (O18): a definition that would mean something else is left out and listed, or nothing is changed, as for a table whose name is taken.
Cause: import/src/source.rs `mistakable` knows only clashes between `public` and the one schema, and lib.rs probes the cluster only for the names of tables and sequences.
Fix: offer a definition only if all that it depends on (pg_depend) was made by this very import, or list it.
"""
from op_support import *

pg, cluster, wrong = Postgres(), Cluster(1), []; source, ours = pg.conn(), cluster.conn(); suffix = "_of_a" if CONTROL else ""
source.q(f"""CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
    CREATE SCHEMA a; CREATE TABLE a.users{suffix} (id int PRIMARY KEY, salary int); INSERT INTO a.users{suffix} VALUES (1, 90000);
    CREATE VIEW a.amounts{suffix} AS SELECT salary AS amount FROM a.users{suffix};
    CREATE SCHEMA b; CREATE TABLE b.orders (id int PRIMARY KEY, buyer int REFERENCES public.users ON DELETE CASCADE, price int); INSERT INTO b.orders VALUES (1, 1, 5);
    CREATE VIEW b.amounts AS SELECT price AS amount FROM b.orders; CREATE VIEW b.total AS SELECT sum(amount) FROM b.amounts""")
assert command("import", pg.url(), "--into", url(cluster), "--schema", "a")[0] == 0
status, report = command("import", pg.url(), "--into", url(cluster), "--schema", "b"); print(f"the second import exits {status}:\n{report}")
if status: verdict(False, "it was refused")
theirs, got = source.q("SELECT * FROM b.total"), ask(ours, "SELECT * FROM total"); print("total:", theirs, "in the source, and", got)
if not failed(got) and got != theirs and "view total" not in report: wrong.append("the view")
source.q(f"DELETE FROM a.users{suffix}"); ours.q(f"DELETE FROM users{suffix}")
theirs, got = source.q("SELECT id FROM b.orders"), ours.q("SELECT id FROM orders"); print("orders, once a's users are deleted:", theirs, "in the source, and", got)
if got != theirs and "orders_buyer_fkey" not in report: wrong.append("the foreign key")
verdict(wrong, f"bound to another schema's relation, unlisted: {wrong}")
