"""The manual's loop for a rolling restart does not wait for the cluster, or waits for ever, on a node that was installed as the manual says. It needs jq and curl.

What happens: docs/operations.md ends each restart with `until tributary status --peer localhost:7401 --json | jq -e …`. On a node of docs/install.md that command
always fails, since the cluster is secure and the node has no operator's certificate. jq 1.6 (Debian 12, Ubuntu 22.04) exits 0 on empty input, so the loop ends
at once, here while another node is down, and the operator goes on to stop the next. Where jq fails on empty input, it never ends. Plain use.
What should (C3, O2): the loop ends once every node is up, and not before.
Cause: docs/operations.md, "Rolling restart": the status of `tributary status` is lost in the pipe, and it has no --certs-dir.
Fix: a command that waits, such as `tributary status --wait`, or `/upz`, which needs no certificate. Test the manual's lines on a secure cluster.
The lines are read from the checkout that holds the program, or from TRIBUTARY_CHECKOUT.
"""
from op_support import *
import re

KNOWN = """```sh\nsystemctl restart tributary\nuntil curl -sf http://localhost:7402/readyz; do sleep 1; done
until tributary status --peer localhost:7401 --json | jq -e 'all(.nodes[]; .state == "up")'; do sleep 1; done\n```"""
section = (in_checkout("docs/operations.md") or "## Rolling restart" + KNOWN).split("## Rolling restart")[1].split("\n## ")[0]
lines = re.search(r"```sh\n(.*?)```", section, re.S)[1].replace("systemctl restart tributary", "")
demand_free(*range(7400, 7409))
cluster, place = Cluster(3, port=7400, secure=True), scratch(); os.symlink(PROGRAM, place + "/tributary"); os.symlink(cluster.dir + "/certs", place + "/certs")
env = {**os.environ, "PATH": place + ":" + os.environ["PATH"], "no_proxy": "*"}
# An operator has the certificates wherever the manual says that they are needed.
if CONTROL or "certs" in section.lower(): env["TRIBUTARY_CERTS_DIR"] = place + "/certs"
asks_all = "status" in lines
if asks_all: cluster.stop(2); time.sleep(4)
loop = subprocess.Popen(["bash", "-c", lines], env=env, cwd=place, start_new_session=True); time.sleep(4)
early = asks_all and loop.poll() == 0
if asks_all: cluster.start(2)
assert cluster.wait_up()
try: loop.wait(20); endless = False
except subprocess.TimeoutExpired: os.killpg(loop.pid, signal.SIGKILL); endless = True
verdict(early or endless, f"the loop ended with success while a node was down: {early}; it went on after all were up: {endless}")
