"""When a full node crashes, the survivor that gets all of its clients is overloaded, and the others notice.

`tributary bench crash` at 95% full missed three bars in two runs of three: the p99 rose up to 3.07 times against a bar of 2, hits fell by up to
1.28 points against a bar of 1, and not all reads came within the limit while the node was away (crates/bench/SCENARIOS.md).
This runs that scenario, and needs about sixteen quiet cores and five minutes.
"""
from lib import *

with tempfile.TemporaryDirectory() as out:
    run = subprocess.run([sys.argv[1], "bench", "crash", "--nodes", "5", "--out", out], capture_output=True, text=True)
assert run.returncode == 0, run.stderr
missed = [line.strip() for line in run.stdout.splitlines() if "MISSED" in line]
verdict(missed, "; ".join(missed) or "every bar was met")
