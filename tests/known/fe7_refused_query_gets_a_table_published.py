"""A login that may read one column of a table gets all of it published, by describing a query that PostgreSQL refuses to run for it.

What happens: `guest` has SELECT (id). SELECT secret FROM vault gives it 42501. It only describes that query, and the table is published.
What should: S2 and F5, only what a role may read is fetched for it. An automatic cache does demand the right to the whole table.
Cause: kept/src/facts.sql, is_permitted asks has_any_column_privilege, and not about the tree's selectedCols.
Fix: ask has_column_privilege for each selected column.
"""
from re_support import *

os.environ["TRIBUTARY_INCLUDE"] = "public.*"
pg = Postgres(); front = Front(pg); pg.conn("postgres").q("CREATE ROLE guest LOGIN")
pg.conn().q("CREATE TABLE vault (id int PRIMARY KEY, secret text)" + ("" if CONTROL else "; GRANT SELECT (id) ON vault TO guest"))
guest, READ = front.session(user="guest"), "SELECT secret FROM vault"; assert "42501" in guest.t(READ)
described = until(lambda: guest.talk(P(READ), D("S"), S) and published(pg, "vault"), 8)
verdict(described, f"vault was published for a query that the guest may not run: {described}")
