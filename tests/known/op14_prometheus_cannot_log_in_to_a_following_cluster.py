"""In front of a PostgreSQL, the role that deploy/prometheus.yml says to make can never read /metrics, so no alert about following can fire.

What happens: deploy/prometheus.yml says "Any role will do: CREATE ROLE prometheus PASSWORD '...'", and docs/dashboard.md "log in as any role". On a secure cluster that follows,
that statement goes to PostgreSQL. The role can then run SQL through the node, but /metrics and the dashboard answer it with 401. Only the password of `tributary` works. Plain use.
What should (O20, C3): the documented role is admitted, or deploy/prometheus.yml says what to do in front of a PostgreSQL.
Cause: tributary/src/https.rs `admits` looks only in Tributary's own catalog, which has no roles while it follows.
Fix: have PostgreSQL check the password, or give /metrics a secret of its own in the directory of certificates, which also ends op6.
"""
import f_support
from op_support import *
import urllib.request, urllib.error

pg = f_support.Postgres(); admin = pg.conn("postgres", "postgres"); admin.q("ALTER ROLE app PASSWORD 'app' CREATEROLE")
rules = open(pg.data + "/pg_hba.conf").read(); open(pg.data + "/pg_hba.conf", "w").write("host all app,prometheus 127.0.0.1/32 scram-sha-256\n" + rules); admin.q("SELECT pg_reload_conf()")
cluster = Cluster(1, secure=True)
def sql(user, password, database, text):
    return subprocess.run([pg.bindir + "/psql", "-XAt", f"postgres://{user}@127.0.0.1:{cluster.sql(0)}/{database}?sslmode=require&channel_binding=disable", "-c", text],
        capture_output=True, text=True, env={**os.environ, "PGPASSWORD": password})
if not CONTROL: followed = cluster.cli("follow", pg.url()); assert followed.returncode == 0, followed.stderr
owner, database = (("tributary", cluster.password), "tributary") if CONTROL else (("app", "app"), "shop")
assert f_support.until(lambda: sql(*owner, database, "SELECT 1").returncode == 0), sql(*owner, database, "SELECT 1").stderr
made = sql(*owner, database, "CREATE ROLE prometheus LOGIN PASSWORD 'secret'"); assert made.returncode == 0, made.stderr
assert sql("prometheus", "secret", database, "SELECT 1").returncode == 0
request = urllib.request.Request(f"https://127.0.0.1:{cluster.sql(0) + 2}/metrics", headers={"Authorization": "Basic " + base64.b64encode(b"prometheus:secret").decode()})
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=cluster.dir + "/certs/ca.crt")))
try: status = opener.open(request, timeout=10).status
except urllib.error.HTTPError as error: status = error.code
is_promised = "Any role will do: CREATE ROLE" in (in_checkout("deploy/prometheus.yml") or "Any role will do: CREATE ROLE")
verdict(status != 200 and is_promised, f"/metrics answers the role prometheus with {status}")
