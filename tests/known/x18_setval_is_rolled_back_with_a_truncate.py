"""setval is rolled back with a transaction that has run TRUNCATE.

What should: as in PostgreSQL, setval is never rolled back.
Cause: TRUNCATE makes the transaction a migration, and gateway/src/session/ddl.rs `restart_sequences` then changes only its private catalog.
Changing the cluster's at once would wait for the transaction's own lock, if the sequence fills the table that it emptied.
"""
from t_support import *
c = Cluster(1).conn()
for sql in ("CREATE TABLE t (id int PRIMARY KEY)", "CREATE SEQUENCE q", "BEGIN", "TRUNCATE t", "SELECT setval('q', 50)", "ROLLBACK"): c.q(sql)
value = int(c.one("SELECT nextval('q')"))
verdict(value <= 50, f"nextval gave {value}")
