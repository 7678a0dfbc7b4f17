"""Under READ COMMITTED, one transaction adds a line to an order, sees that the order is open, and writes a charge. Another has locked the order, found no charge,
and then closes it. Both commit. In PostgreSQL the insert waits for the lock, so the first finds the order closed.
query/src/locks.rs: a holder notices new children only once it has searched their table."""
from lib import *

cluster = Cluster(1); adder, closer = cluster.conn(0), cluster.conn(0)
adder.q("CREATE TABLE orders (id int PRIMARY KEY, state text); CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders)")
adder.q("CREATE TABLE charges (id int PRIMARY KEY); INSERT INTO orders VALUES (1, 'open')")
closer.q("BEGIN; SELECT FROM orders WHERE id = 1 FOR UPDATE")
charges = closer.one("SELECT count(*) FROM charges")
state = adder.one("BEGIN; INSERT INTO lines VALUES (1, 1); SELECT state FROM orders WHERE id = 1")
commits = [adder.t("INSERT INTO charges VALUES (1); COMMIT"), closer.t("UPDATE orders SET state = 'closed' WHERE id = 1; COMMIT")]
verdict((state, charges, commits) == ("open", "0", [[], []]), f"one saw the order {state}, the other {charges} charges, and their commits gave {commits}")
