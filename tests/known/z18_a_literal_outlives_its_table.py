"""A table can be dropped though a view or a default has it as a `regclass` literal. That then fails, and so does loading a dump.
And `'name'::text::regclass` follows a rename if its view also has `'name'::regclass`.

Cause: such a literal is looked up each time it is used, as the other spelling is, and is no dependency to `DROP` (sql/src/ddl/drop.rs).
"""
from lib import *

c = Cluster(1).conn(0)
for sql in "CREATE TABLE old (id int)", "CREATE VIEW v AS SELECT 'old'::regclass::text AS name": c.q(sql)
outcome = c.t("DROP TABLE old")
for sql in "CREATE TABLE a (id int)", "CREATE VIEW w AS SELECT 'a'::text::regclass::text AS late, 'a'::regclass::text", "ALTER TABLE a RENAME TO b", "CREATE TABLE a (id int)": c.q(sql)
late = c.one("TABLE w")
verdict("2BP01" not in outcome or late != "a", f"the drop gave {outcome}, and the view gives {c.t('TABLE v')}; the name a means {late}")
