"""Under READ COMMITTED, one transaction adds a line to an order and then sees that the order is open. Another locks the order, finds no line, and closes it.
Both commit, and a closed order has a line. In PostgreSQL the insert locks the order, so the second waits and finds the line.
query/src/locks.rs: a reference to a parent is no lock that later reads rely on."""
from lib import *

cluster = Cluster(1); adder, closer = cluster.conn(0), cluster.conn(0)
adder.q("CREATE TABLE orders (id int PRIMARY KEY, state text); CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders)")
adder.q("INSERT INTO orders VALUES (1, 'open')")
state = adder.one("BEGIN; INSERT INTO lines VALUES (1, 1); SELECT state FROM orders WHERE id = 1")
closer.q("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
lines = closer.one("SELECT count(*) FROM lines WHERE parent = 1")
commits = [closer.t("UPDATE orders SET state = 'closed' WHERE id = 1; COMMIT"), adder.t("COMMIT")]
verdict((state, lines, commits) == ("open", "0", [[], []]), f"one saw the order {state}, the other {lines} lines, and their commits gave {commits}")
