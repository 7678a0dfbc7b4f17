"""`status` calls the one node that joins the other two `safe to stop`. Stopping it stops every read and write, until it is back.

What happens: the link between nodes 2 and 3 is broken. Node 1 leads the sequencer and the only shard (three nodes in front of a PostgreSQL have one), so all three are `up` and `safe to stop` when it is asked, as the rolling restart does.
The other two do say no, but only since they cannot ask each other.
The operator stops node 1 as the manual says. The other two cannot form a majority. One ordinary fault, which `status` does not show.
What should (O3, O20): stopping a node that is `safe to stop` leaves every majority.
Cause: epoch `Status::safe_to_stop` counts nodes that are up, and fleet/src/checking.rs `canvass` does not ask them whom they reach only by a detour.
Fix: have each node say that in its answer, and count only majorities that are connected without the node in question.
Needs root and `nft`. It makes a network namespace of its own.
"""
import os, sys
if not os.environ.get("OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-B", *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
from op_support import *
from f_support import Session as At, until

place = scratch(); atexit.register(command, "cluster", "down", "--dir", place)
assert command("cluster", "up", "--dir", place, "--distinct-ips", "--shards", "1", "--threads", "2", env={"TRIBUTARY_NO_POLLING": "true"})[0] == 0
nodes = json.load(open(place + "/cluster.json"))["nodes"]
status = lambda node: json.loads(command("status", "--peer", node["peer"], "--json")[1])
def run(sql):
    host, port = nodes[1]["sql"].split(":"); c = At(int(port), "tributary", "tributary", 3, host)
    try: c.q(sql); return True
    finally: c.close()
write = lambda seconds: until(lambda: run("INSERT INTO t SELECT generate_series(1, 100)"), seconds)
run("CREATE TABLE t (n int)")
for _ in range(15):   # Node 1 leads the shard. Elections are held until it leads the sequencer too.
    leader = status(nodes[0])["sequencer"]["leader"]
    if leader == 1: break
    os.kill(nodes[leader - 1]["pid"], signal.SIGSTOP); time.sleep(1); os.kill(nodes[leader - 1]["pid"], signal.SIGCONT); time.sleep(1.5)
assert leader == 1
if not CONTROL: subprocess.run(["nft", "-f", "-"], check=True, text=True, input="""table ip link {\n chain out {\n type filter hook output priority 0
    ip saddr 127.0.7.2 ip daddr 127.0.7.3 drop\n ip saddr 127.0.7.3 ip daddr 127.0.7.2 drop\n }\n }\n""")
time.sleep(5); assert write(10)
views = lambda: [[(it["state"], it["safe_to_stop"]) for it in status(node)["nodes"]] for node in nodes]
is_safe = until(lambda: views()[0][0][1], 5); print("as each node sees them:", views())
if not is_safe: verdict(False, "node 1 is not called safe to stop")
os.kill(nodes[0]["pid"], signal.SIGTERM); time.sleep(4)
verdict(not write(10), "no write succeeds in 10 s after a node that was safe to stop was stopped")
