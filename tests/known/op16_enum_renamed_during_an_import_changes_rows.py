"""`tributary import` exits 0 with rows that were never in the source, if labels of an enum change places while it runs.

What happens: no lock holds back ALTER TYPE … RENAME VALUE, and COPY prints the newest labels, whatever its snapshot. The enum was made with the old ones. After a migration
that swaps two labels, the imported rows have each other's values under the old order, and nothing is listed. After a plain rename the table is left out. Rare.
What should (O10): the cluster has the source as it was before the migration or after it, or the import fails.
Cause: import/src/lib.rs `import` reads the enums once, before `rows::copy`, and never looks again.
Fix: compare the labels with the newest ones after the copy, and fail if they differ.
"""
from op_support import *

pg, cluster = Postgres(), Cluster(1)
pg.psql("CREATE TYPE tier AS ENUM ('silver', 'gold'); CREATE TABLE users (id int PRIMARY KEY, tier tier); INSERT INTO users VALUES (1, 'silver'), (2, 'gold')")
QUERY = "SELECT id, tier FROM users ORDER BY tier"; before = pg.conn().q(QUERY)
SWAP = "ALTER TYPE tier RENAME VALUE 'gold' TO 'x'; ALTER TYPE tier RENAME VALUE 'silver' TO 'gold'; ALTER TYPE tier RENAME VALUE 'x' TO 'silver'"
status, report, _ = import_beside(pg, cluster, "SELECT 1" if CONTROL else SWAP); after, got = pg.conn().q(QUERY), cluster.t(0, QUERY)
verdict(status == 0 and got not in (before, after) and "tier" not in report, f"the source had {before}, and then {after}; the import exits {status} with {got}")
