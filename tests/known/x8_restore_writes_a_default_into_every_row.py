"""A restore writes an added column's default into every row of a page at once, so a backup of under 1 MB takes gigabytes to restore.

Its memory should be bounded (backup/src/service.rs, `load`). Breaks: docs/failures.md, that every queue has a bound.
"""
from b_support import *

source = Cluster(1); c = source.conn(timeout=120)
c.q("CREATE TABLE t (id int PRIMARY KEY)"); c.q("INSERT INTO t SELECT generate_series(1, 30000)")
c.q("ALTER TABLE t ADD COLUMN note text DEFAULT repeat('y', 60000)")
backup = source.cli("backup", source.dir + "/backup"); assert backup.returncode == 0, backup.stderr
target, peak = Cluster(1, port=17100), 0
restore = subprocess.Popen([target.bin, "restore", "--peer", target.peer(0), source.dir + "/backup"])
while restore.poll() is None and peak < 2048:
    peak = max(peak, target.mem(0, "VmHWM")); time.sleep(.02)
restore.kill()
verdict(peak >= 2048 or restore.wait() != 0, f"the node reached {peak} MiB; the restore's exit status is {restore.wait()}")
