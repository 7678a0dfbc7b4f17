"""After `RENAME TO`, a view or a default that has the table as a `regclass` literal is dumped with the old name, and the dump does not load.

Cause: definitions are dumped as they were written, and a rename edits their identifiers but not their literals (sql/src/ddl/view_text.rs and texts.rs).
"""
from lib import *

c = Cluster(1).conn(0)
for sql in "CREATE TABLE old (id int)", "CREATE VIEW v AS SELECT 'old'::regclass::text AS name", "ALTER TABLE old RENAME TO new": c.q(sql)
text = c.one("SELECT pg_get_viewdef('v'::regclass::oid)")
verdict("'old'" in text, f"the view is dumped as{text}")
