"""`tributary follow` takes `channel_binding=require` only to mean that TLS is required. Needs PostgreSQL 15 and openssl.

What happens: it logs in to a server that binds nothing to the channel. So without `sslrootcert`, it would not notice someone in between.
What should: it binds its login to the channel, and refuses a server that does not, as libpq does.
Cause: upstream/src/connection.rs, `prove_by_scram`, has no binding. Some hosts put the parameter in every URL, so it is not refused.
"""
from f_support import *

pg = Postgres(); pg.stop(); cluster = Cluster(1, init=("--shards", "1"))
subprocess.run("openssl req -x509 -nodes -newkey rsa:2048 -subj /CN=localhost -out server.crt -keyout server.key".split(), check=True, capture_output=True, cwd=pg.data, **pg.who)
os.chmod(pg.data + "/server.key", 0o600); pg.start(more=["ssl=on"])
url = f"postgres://tributary@localhost:{pg.port}/shop?sslmode=require&channel_binding=require"
assert "channel binding" in subprocess.run([pg.bindir + "/psql", "-X", url, "-c", "SELECT 1"], capture_output=True, text=True).stderr
r = cluster.cli("follow", url)
verdict(r.returncode == 0, f"psql refuses; follow exits {r.returncode}")
