"""An upgrade before the stores' volumes are mounted is not refused. Every node moves its log away and relabels itself, and the manual's remedy then fails.

What happens: docs/operations.md says that such a node exits with "the store is missing", and to "put store/ back, or mount its volume". Only a lone node does. One with peers takes that for
damage, moves `raft/` to `damaged-1`, and starts empty as format 9. With `store/` put back, no node starts. The only copies of the last writes are in `damaged-1`, which the
runbook offers for deletion. No file is deleted. It takes the same slip on every node.
What should (O13, O17, O25): the directory is refused untouched, and starts once the store is back.
Cause: tributary/src/data_dir.rs `open_disks` makes that refusal an `Error::Corrupt`, which its `has_peers` arm then sets aside.
Fix: check `would_convert_a_log_alone` before, and outside, that match.
"""
from op_support import *

disks = CHECKOUT + "/tests/fixtures/bbb366f-killed/disks.tar.xz"
place = scratch(); subprocess.run(["tar", "xf", disks, "-C", place, "--strip-components=1"], check=True); nodes = json.load(open(place + "/cluster.json"))["nodes"]
def start(n, node):
    log = open(f"{place}/log{n}", "w"); flags = [word for port in ("sql", "peer", "http") for word in ("--" + port, node[port])]
    p = subprocess.Popen([PROGRAM, "node", "--data-dir", f"{place}/node{n}", *flags, "--join", ",".join(it["peer"] for it in nodes), "--threads", "2", "--no-polling"], stderr=log)
    atexit.register(p.kill); return p
def run(seconds):
    "How many users the cluster has, or None if it does not serve."
    running, end, count = [start(n, node) for n, node in enumerate(nodes, 1)], time.time() + seconds, None
    while count is None and time.time() < end and any(p.poll() is None for p in running):
        try: count = Conn(int(nodes[0]["sql"].split(":")[1])).one("SELECT count(*) FROM users")
        except (Err, OSError): time.sleep(.1)
    for p in running: p.kill(); p.wait()
    return count
if not CONTROL:
    for n in 1, 2, 3: os.rename(f"{place}/node{n}/store", f"{place}/volume{n}")
    run(4); print("without the stores:", sorted(os.listdir(place + "/node1")), open(place + "/node1/node.json").read())
    for n in 1, 2, 3: shutil.rmtree(f"{place}/node{n}/store", True); os.rename(f"{place}/volume{n}", f"{place}/node{n}/store")
count = run(20)
verdict(count != "12", f"with the stores in place there are {count} users: {open(place + '/log1').readlines()[-1].strip()[:160]}")
