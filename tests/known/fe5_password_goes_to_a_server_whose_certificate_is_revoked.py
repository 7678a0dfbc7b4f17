"""`import` and `follow` send the password to a server whose certificate is revoked in ~/.postgresql/root.crl, where psql refuses.

What happens: with sslmode=verify-full and no other option, libpq reads ~/.postgresql/root.crt and, beside it, root.crl. Tributary takes the
    authority from the first and ignores the second. The same list given as sslcrl or PGSSLCRL is refused as a demand that cannot be met.
What should: F11, C3. A password is never sent with less protection than was asked.
Cause: security/src/destination.rs, read_with looks for the usual root.crt, and not for the usual root.crl.
Fix: refuse, as for sslcrl, while that file exists and an authority is in use, or give the list to rustls.
"""
from re_support import *

pg = Postgres(); home = pg.dir + "/home"; own = home + "/.postgresql"; os.makedirs(own)
def openssl(*a): subprocess.run(["openssl", *a], check=True, capture_output=True, cwd=own)
KEY = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
open(own + "/names", "w").write("subjectAltName=IP:127.0.0.1\n"); open(own + "/index", "w").close()
open(own + "/ca.cnf", "w").write("[ca]\ndefault_ca=c\n[c]\ndatabase=index\ncertificate=root.crt\nprivate_key=root.key\ndefault_md=sha256\ndefault_crl_days=2\n")
openssl("req", "-x509", *KEY, "-subj", "/CN=Authority", "-keyout", "root.key", "-out", "root.crt")
openssl("req", "-new", *KEY, "-subj", "/CN=127.0.0.1", "-keyout", "server.key", "-out", "request")
openssl("x509", "-req", "-in", "request", "-CA", "root.crt", "-CAkey", "root.key", "-set_serial", "17", "-days", "2", "-extfile", "names", "-out", "server.crt")
openssl("ca", "-config", "ca.cnf", "-revoke", "server.crt"); openssl("ca", "-config", "ca.cnf", "-gencrl", "-out", "root.crl")
for name in ("server.key", "server.crt"):
    path = shutil.copy(f"{own}/{name}", pg.data); os.chmod(path, 0o600); os.chown(path, os.stat(pg.data).st_uid, -1)
pg.conn("postgres").q("ALTER ROLE tributary PASSWORD 'hunter2'"); pg.conn().q("CREATE TABLE t (id int PRIMARY KEY)")
open(pg.data + "/pg_hba.conf", "w").write("host all postgres 127.0.0.1/32 trust\nhostssl all all 127.0.0.1/32 password\n")
pg.stop(); pg.start(more=["ssl=on", "log_connections=on"])

cluster, sent = Cluster(1, init=("--replicas", "1")), []
source, env = pg.url("tributary:hunter2") + "?sslmode=verify-full", {**os.environ, "HOME": home, **({"PGSSLCRL": own + "/root.crl"} if CONTROL else {})}
def logs_in(*words):
    count = lambda: pg.log(10000).count("connection authorized: user=tributary"); before = count()
    r = subprocess.run(words, env=env, capture_output=True, text=True, timeout=60); print(words[1], "exits", r.returncode, r.stderr.strip()[:140])
    return count() > before
assert not logs_in(pg.bindir + "/psql", "-X", source, "-c", "SELECT 1")
if logs_in(cluster.bin, "import", source, "--into", f"postgres://tributary@127.0.0.1:{cluster.sql(0)}/tributary?sslmode=disable"): sent.append("import")
cluster.conn().q("DROP TABLE IF EXISTS t")
if logs_in(cluster.bin, "follow", source, "--peer", cluster.peer(0)): sent.append("follow")
verdict(sent, f"psql refuses the revoked certificate; these sent it the password: {sent}")
