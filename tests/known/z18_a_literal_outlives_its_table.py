"""A table can be dropped though a view or a default has it as a `regclass` literal. That then fails, and so does loading a dump.

Cause: such a literal is looked up each time it is used, and is no dependency to `DROP` (sql/src/ddl/drop.rs).
"""
from lib import *

c = Cluster(1).conn(0)
for sql in "CREATE TABLE old (id int)", "CREATE VIEW v AS SELECT 'old'::regclass::text AS name": c.q(sql)
outcome = c.t("DROP TABLE old")
verdict("2BP01" not in outcome, f"the drop gave {outcome}, and the view gives {c.t('TABLE v')}")
