"""Migrations that add an enum column, fill it and then rename its labels leave the cache with other values, for good.

What happens: in one transaction, as many tools run all pending migrations: ADD plan, SET plan = 'pro', rename 'pro' to 'business' and 'basic' to 'pro'.
The stream says 'pro', which is read by the labels as they are afterwards. The cache answers 'pro', and PostgreSQL 'business'.
What should: a cached answer is the query at one of PostgreSQL's snapshots, and caches outlive migrations (F1, F6).
Cause: follow/src/catalog.rs `keeps_its_meaning` compares labels only for a column that the last survey had (`old.is_none_or`).
Fix: copy again when an added column has labels, unless the last survey had the same ones for that type.
"""
from fo_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2)")
front = Front(pg); c = cached(front, "SELECT id FROM accounts")

fill = ["CREATE TYPE plan AS ENUM ('basic', 'pro')", "ALTER TABLE accounts ADD plan plan", "UPDATE accounts SET plan = 'pro' WHERE id = 1"]
rename = ["ALTER TYPE plan RENAME VALUE 'pro' TO 'business'", "ALTER TYPE plan RENAME VALUE 'basic' TO 'pro'"]
for sql in ["BEGIN", *fill, *(["COMMIT", "BEGIN"] if CONTROL else []), *rename, "COMMIT"]: c.q(sql)
READ = "SELECT id, plan FROM accounts ORDER BY id"; cached(front, READ)
verdict(differs(front, READ), "the cache has another of the enum's values")
