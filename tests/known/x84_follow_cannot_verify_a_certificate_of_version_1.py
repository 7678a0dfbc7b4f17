"""`tributary follow` cannot verify a server's certificate of X.509 version 1. Needs PostgreSQL 15 and an openssl before 3.2. It is minor: the refusal is clean.

What happens: the chain is made as PostgreSQL's manual says, by `openssl x509 -req` without extensions. With `sslrootcert` it is refused: "UnsupportedCertVersion".
What should: it is accepted, as by libpq.
Cause: security/src/upstream.rs leaves chains to a library that reads only version 3.
"""
from f_support import *

pg = Postgres(); pg.stop(); cluster = Cluster(1, init=("--shards", "1"))
def openssl(*more): subprocess.run(["openssl", *more], check=True, capture_output=True, cwd=pg.data, **pg.who)
openssl("req", "-x509", "-nodes", "-newkey", "rsa:2048", "-subj", "/CN=authority", "-out", "ca.crt", "-keyout", "ca.key")
openssl("req", "-new", "-nodes", "-newkey", "rsa:2048", "-subj", "/CN=localhost", "-out", "server.csr", "-keyout", "server.key")
openssl("x509", "-req", "-in", "server.csr", "-CA", "ca.crt", "-CAkey", "ca.key", "-CAcreateserial", "-out", "server.crt")
os.chmod(pg.data + "/server.key", 0o600); pg.start(more=["ssl=on"])
url = f"postgres://tributary@localhost:{pg.port}/shop?sslmode=verify-full&sslrootcert={pg.data}/ca.crt"
subprocess.run([pg.bindir + "/psql", "-X", url, "-c", "SELECT 1"], check=True, capture_output=True)
r = cluster.cli("follow", url)
verdict("UnsupportedCertVersion" in r.stderr, f"psql connects; follow exits {r.returncode}: {r.stderr.strip()}")
