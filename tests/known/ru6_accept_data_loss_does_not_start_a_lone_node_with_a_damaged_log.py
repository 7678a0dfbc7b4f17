"""One flipped bit in a lone node's log keeps it down for good: `--accept-data-loss` does not start it, though the runbook says so.

What happens: with or without the flag it exits with "Checksum expected ...", and advises to move the directory away "if other nodes are up". The only way on is to delete
`raft/`, which the runbook forbids, and which also drops all the sound writes before the damage that the store has not flushed. CONTROL=1 cuts the file at that byte instead.
What should (O25, C3; docs/runbook.md: "A node with no peers refuses to start on a damaged log, and `--accept-data-loss` starts it without those writes"): it starts, with the earlier rows.
Cause: replica/src/log/disk.rs `open_with` and files.rs `mend` take `may_fall_short` only for a log that has lost its end. Damage that a sound batch follows is always an error.
Fix: under the flag, keep a copy of the log and cut it at the damage. Or have the runbook say what to do.
"""
from di_support import *
import glob

c = Fleet(1); k = c.conn(); k.q("CREATE TABLE t (id int PRIMARY KEY, s text)")
for n in range(50): k.q(f"INSERT INTO t VALUES ({n}, 'marker{n}z')")
time.sleep(1); c.stop(0)
path, = glob.glob(c.data(0) + "/raft/*.raftlog"); data = bytearray(open(path, "rb").read()); at = data.index(b"marker45z")
data[at] ^= 1; open(path, "wb").write(data[:at] if CONTROL else data)

c.start(0); assert c.p[0].wait(20) != 0
c.extra[0] = ["--accept-data-loss"]; c.start(0); rows = c.ids(0, "t", 8); print(c.log(0, 1).strip())
verdict(not (isinstance(rows, set) and rows >= set(range(45))), f"with the flag, the node {'runs' if c.alive() else 'has exited'}, and gives {len(rows) if isinstance(rows, set) else rows}")
