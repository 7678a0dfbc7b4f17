"""`tributary import` changes a value of the type "char" that is above 127, and does not say so. Needs PostgreSQL 15.

The value should be copied, or the report should name its column. Breaks: docs/backup.md, that the import "lists the rest".
"""
from b_support import *

pg = Postgres(); p = pg.conn()
p.q('CREATE TABLE flags (id int PRIMARY KEY, kind "char"); INSERT INTO flags VALUES (1, (-56)::"char")')
cluster = Cluster(1); code, report = run_import(cluster, pg.url())
expected, got = ask(p, "SELECT kind FROM flags"), ask(cluster.conn(), "SELECT kind FROM flags")
is_admitted = code != 0 or "flags" in report.partition("Not as in the source")[2]
verdict(got != expected and not is_admitted, f"the source has {expected}, the copy {got}; exit {code}")
