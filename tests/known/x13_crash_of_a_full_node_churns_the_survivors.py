"""When a node whose memory is full crashes, its keys push out the survivors' hot ones.

`tributary bench crash` at 93% full lost 9.9 points of hits against a bar of 1, and its p99 rose 3.96 times against a bar of 2 (docs/scenarios.md).
This runs that scenario, and needs about sixteen quiet cores and five minutes.
"""
from lib import *

with tempfile.TemporaryDirectory() as out:
    run = subprocess.run([sys.argv[1], "bench", "crash", "--nodes", "5", "--out", out], capture_output=True, text=True)
assert run.returncode == 0, run.stderr
missed = [line.strip() for line in run.stdout.splitlines() if "MISSED" in line]
verdict(missed, "; ".join(missed) or "every bar was met")
