"""Two migrations through a node, by the database's owner, wait for each other although they alter different tables. One can get 40P01.

What happens: each adds a column to its own table and then drops that table's key, in a transaction. The second waits until the first ends. If the first then reads
    the second's table, which on PostgreSQL alone is a short wait, they deadlock.
What should: F14, F8. Migrations through a node succeed.
Cause: gateway/src/relay/local/sparing.rs (spare) runs ALTER PUBLICATION in the client's transaction, which holds the one publication's exclusive lock until it ends.
Fix: unpublish before the first statement that locks the table, over our own connection, or give each table its own publication.
"""
from ke_support import *

pg = Postgres()
for t in "ab": pg.conn().q(f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 0)")
front = Front(pg); first, second = front.session(), front.session()
for t in "ab": assert CONTROL or repeat(front, first, f"SELECT n FROM {t} WHERE id = 1")
def migration(t): return ["BEGIN", f"ALTER TABLE {t} ADD tenant int NOT NULL DEFAULT 1", f"ALTER TABLE {t} DROP CONSTRAINT {t}_pkey", f"ALTER TABLE {t} ADD PRIMARY KEY (tenant, id)"]
results = [first.t(sql) for sql in migration("a")]
other = threading.Thread(target=lambda: results.extend([second.t(sql) for sql in migration("b") + ["COMMIT"]])); other.start(); other.join(4)
print("the second migration", "still waits after 4 s" if other.is_alive() else "has ended")
results += [first.t("UPDATE a SET n = b.n FROM b WHERE a.id = b.id"), first.t("COMMIT")]; other.join()
errors = [it[:60] for it in results if failed(it)]
verdict(errors, f"two migrations of different tables: {errors}")
