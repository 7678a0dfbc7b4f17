"""After two schemas are imported, a view of the second that reads a partition adds up the first schema's table of that name. Nothing is listed for it.

What happens: b.archive is a partition of b.orders, so the cluster gets no table of its name, and nobody asks whether the name is taken.
    a.archive was imported before. The view b.total is offered as text, and reads a's rows. A foreign key to the partition is bound to a's table too.
What should (O18): a definition that would mean something else is left out and listed.
Cause: import/src/source.rs, mistakable compares the cluster's names only with relkind 'v', 'm' and 'f', and lib.rs probes only for the tables that it makes.
Fix: count every relation of the schema whose name the cluster had before.
"""
from op_support import *

pg, cluster, wrong = Postgres(), Cluster(1), []; source, ours = pg.conn(), cluster.conn(); name = "other" if CONTROL else "archive"
source.q(f"""CREATE SCHEMA a; CREATE TABLE a.{name} (id int PRIMARY KEY, price int); INSERT INTO a.{name} VALUES (1, 90000);
    CREATE SCHEMA b; CREATE TABLE b.orders (id int PRIMARY KEY, price int) PARTITION BY RANGE (id);
    CREATE TABLE b.archive PARTITION OF b.orders FOR VALUES FROM (0) TO (100); INSERT INTO b.orders VALUES (1, 5);
    CREATE TABLE b.notes (id int PRIMARY KEY REFERENCES b.archive ON DELETE CASCADE); INSERT INTO b.notes VALUES (1);
    CREATE VIEW b.total AS SELECT sum(price) FROM b.archive""")
assert command("import", pg.url(), "--into", url(cluster), "--schema", "a")[0] == 0
status, report = command("import", pg.url(), "--into", url(cluster), "--schema", "b"); print(f"the second import exits {status}:\n{report}")
if status: verdict(False, "it was refused")
theirs, got = source.q("SELECT * FROM b.total"), ask(ours, "SELECT * FROM total"); print("total:", theirs, "in the source, and", got)
if not failed(got) and got != theirs and "view total" not in report: wrong.append("the view")
ours.q(f"DELETE FROM {name}"); got = ours.q("SELECT id FROM notes"); print("b's notes, once a's rows are deleted:", got)
if not got and "notes_id_fkey" not in report: wrong.append("the foreign key")
verdict(wrong, f"bound to another schema's table, unlisted: {wrong}")
