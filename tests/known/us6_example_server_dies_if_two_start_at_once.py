"""Of two Quillhouse servers that start together on a new cluster, one dies with `40001`.

What happens: the example says "run as many as you like". Each server runs `schema.sql` as it starts, and the loser exits with "could not
serialize access due to a concurrent change of the catalog".
What should: both serve (C3). The manual tells every client to retry `40001`, and the example does so for its pages.
Cause: examples/quillhouse/server.js runs `schema.sql` and `CREATE CACHE` once, with no retry or lock. gateway/src/session/migration.rs `overtaken` gives the error.
Fix: retry there, or take an advisory lock around both.

Node.js, and the example's packages: in its node_modules, or where `npm ci` finds them.
"""
from us_support import *

example, cluster, servers = source("examples/quillhouse"), Cluster(3), []
app = shutil.copytree(example, cluster.dir + "/app")
atexit.register(lambda: [p.kill() for p in servers])
def start(i):
    env = dict(os.environ, PORT="0", DATABASE_URL=f"postgres://tributary@127.0.0.1:{cluster.sql(i)}/tributary")
    servers.append(subprocess.Popen(["node", "server.js"], cwd=app, env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)); return servers[-1]
serves = lambda p: "Quillhouse is at" in p.stdout.readline()
for attempt in range(1, 16):
    cluster.conn(0).q("DROP TABLE IF EXISTS users, threads, comments, votes, follows CASCADE")
    for p in (map(start, range(3)) if CONTROL else [start(i) for i in range(3)]):   # The control starts each once the last one serves.
        if serves(p): continue
        error = p.stderr.read(); assert "code: '" in error, error
        verdict(True, f"at start {attempt}, a server died: " + next(line for line in error.splitlines() if line.startswith("error")))
    for p in servers: p.kill(); p.wait()
verdict(False, "all servers came up, 15 times")
