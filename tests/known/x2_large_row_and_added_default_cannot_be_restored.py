"""A row of nearly 64 MiB, in a table that then gets a column with a default, makes a backup that cannot be restored.

The restore writes the default into the row (backup/src/service.rs, `load`), which takes it over the limit on a row.
A backup that succeeded should restore. Breaks: docs/backup.md.
"""
from b_support import *

source = Cluster(1); c = source.conn(timeout=120); c.q("SET statement_timeout = 0")
c.q("CREATE TABLE t (id int PRIMARY KEY, body text)")
c.q(f"INSERT INTO t VALUES (1, repeat('x', {(64 << 20) - 4096}))")
added = ask(c, "ALTER TABLE t ADD COLUMN note text DEFAULT repeat('y', 60000)")
backup = source.cli("backup", source.dir + "/backup"); assert backup.returncode == 0, backup.stderr
target = Cluster(1, port=17100); restore = target.cli("restore", source.dir + "/backup")
verdict(restore.returncode != 0, f"ADD COLUMN gave {added}; the restore said: {(restore.stdout + restore.stderr).strip()[-200:]}")
