"""With TLS on both sides, a node asks for the password in clear. So PgBouncer with SCRAM secrets (its auth_query, or the usual userlist.txt) cannot log in at all.

What happens: PgBouncer, which pooling.md prescribes, logs in to PostgreSQL over TLS, and fails through a secure node. So does libpq with require_auth=scram-sha-256. Needs pgbouncer and openssl.
What should: F8. follow.md names only client certificates and channel_binding=require as not working.
Cause: gateway/src/relay/login.rs (challenge) always turns SCRAM into a cleartext request there. Only a client that says "y" (it could bind) needs that. PgBouncer says "n", which could be relayed.
Fix: let the operator choose to relay SCRAM, or say in pooling.md that PgBouncer needs plain passwords.
"""
from ke_support import *

pg = Postgres(); su = pg.conn("postgres"); su.q("SET password_encryption = 'scram-sha-256'; ALTER ROLE app PASSWORD 'pw'")
secret = su.one("SELECT rolpassword FROM pg_authid WHERE rolname = 'app'")
subprocess.run("openssl req -new -x509 -nodes -subj /CN=localhost -keyout server.key -out server.crt && chmod 600 server.key", shell=True, check=True, capture_output=True, cwd=pg.data, **pg.who)
open(pg.data + "/pg_hba.conf", "w").write("host all app all scram-sha-256\nhost all all all trust\n"); pg.stop(); pg.start(more=["ssl=on"])
cluster = Cluster(nodes=1, secure=True, init=("--shards", "1"))
assert cluster.cli("follow", pg.url() + ("?sslmode=disable" if CONTROL else "?sslmode=require")).returncode == 0
def through_pgbouncer(port):
    listen = pg.port - 1; open(pg.dir + "/users", "w").write(f'"app" "{secret}"\n')
    open(pg.dir + "/ini", "w").write(f"[databases]\nshop = host=127.0.0.1 port={port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {listen}\nunix_socket_dir =\n"
        f"auth_type = scram-sha-256\nauth_file = {pg.dir}/users\nserver_tls_sslmode = require\nclient_login_timeout = 5\n")
    bouncer = subprocess.Popen([shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "-q", pg.dir + "/ini"], **pg.who)
    try:
        assert until(lambda: socket.create_connection(("127.0.0.1", listen)))
        r = subprocess.run([pg.bindir + "/psql", f"postgres://app:pw@127.0.0.1:{listen}/shop", "-Atc", "SELECT 1"], capture_output=True, text=True, timeout=30)
        return (r.stdout + r.stderr).strip()
    finally: bouncer.kill(); bouncer.wait()
assert through_pgbouncer(pg.port) == "1"
result = through_pgbouncer(cluster.sql(0))
verdict(result != "1", f"PgBouncer in front of a secure node: {result}")
