"""A node says `up`, and the others `safe to stop`, although its store has damage that it has yet to read.

Three nodes hold 600 MB. One is stopped, bytes near the end of its newest large table file are overwritten, and it is started. It is `up`, so a rolling
restart goes on to the next node. A read or the scrub that meets the damage later stops it, and it starts again empty. No answer is wrong.

It should not count as a whole replica until it is one.

Cause: only the first 256 MB are checked at opening (`OPENING`, store/src/corruption.rs), and the rest as it is read, or by a slow scrub.
Nothing reads them all before `Steward::is_up` (fleet/src/steward.rs) says yes.
"""
import glob
from d_support import *

c = Nodes(3, flags=["--no-auto-split"])
k = c.conn(timeout=120); k.q("CREATE TABLE t (id int PRIMARY KEY, pad text)")
for at in range(0, 6000, 50): k.load("t", [f"{i}\t{base64.b64encode(os.urandom(75000)).decode()}\n" for i in range(at, at + 50)])
time.sleep(3); c.stop(2, signal.SIGTERM)
files = glob.glob(c.data(2) + "/*/*.sst"); assert files, "nothing was flushed"
path = max(f for f in files if os.path.getsize(f) > 8 << 20)
with open(path, "r+b") as f: f.seek(os.path.getsize(path) * 19 // 20); f.write(b"\xff" * 64)
c.start(2); was_up, end = False, time.time() + 30
while not was_up and time.time() < end and 2 in c.alive() and not c.grep(2, "damaged|[Cc]orrupt"):
    states = c.t(2, "SELECT state FROM tributary.nodes", 3)
    was_up = states == [("up",)] * 3 and not c.grep(2, "damaged|[Cc]orrupt"); time.sleep(.02)
verdict(was_up, f"the node {'was' if was_up else 'was not'} up before it had found the damage")
