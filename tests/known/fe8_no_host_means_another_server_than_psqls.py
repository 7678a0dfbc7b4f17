"""With no host in the connection string, `import` copies another server than psql reaches, and exits 0.

Needs: postgresql=17 (whose psql looks for its socket in /tmp)

What happens: to libpq, postgres:///shop means the Unix socket. To Tributary it means localhost over TCP. Where a container or a tunnel has that
    port, and the machine's own server only the socket, they are different servers.
What should: the source is the one that psql reaches with the same string and variables, or the string is refused.
Cause: security/src/destination.rs, configure makes a missing host "localhost".
Fix: refuse a string with no host, or look in the usual directories for the socket.
"""
from re_support import *

near = Postgres(port=16873, settings=["unix_socket_directories=/tmp"]); ROWS = "CREATE TABLE t (id text PRIMARY KEY); INSERT INTO t VALUES ('%s')"
near.conn().q(ROWS % "by the socket"); near.stop()
near.conn = lambda *a: Session(near.port, *a, host="127.0.0.2"); near.start(more=["listen_addresses=127.0.0.2"])
far = Postgres(port=16873); far.conn().q(ROWS % "by the tunnel")
source = f"postgres:///shop?user=app&port={near.port}" + "&host=/tmp" * CONTROL
theirs = subprocess.check_output([near.bindir + "/psql", "-XAt", source, "-c", "TABLE t"], text=True).strip()
cluster = Cluster(1, init=("--replicas", "1"))
r = subprocess.run([cluster.bin, "import", source, "--into", f"postgres://tributary@127.0.0.1:{cluster.sql(0)}/tributary"], capture_output=True, text=True, timeout=60)
if r.returncode: verdict(False, "it was refused: " + r.stderr.strip())
ours = cluster.conn().one("SELECT id FROM t")
verdict(ours != theirs, f"psql reads '{theirs}', and the import copied '{ours}'")
