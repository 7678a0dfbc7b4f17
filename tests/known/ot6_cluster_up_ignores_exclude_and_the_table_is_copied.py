"""`cluster up --exclude TABLE` (or `--auto-cache off`) on a cluster that follows exits 0 and does nothing. The table is then published and copied to the nodes' disks.

What happens: a following cluster is started again with `cluster up --dir DIR`, which needs no URL. With `--exclude secrets` added, it says nothing, and a few reads later
the table is followed. Plain use. op12 is about flags of nodes that are running. These are stopped, and the flags are the cluster's.
What should (F14, F21, C3): nothing of an excluded table is held. The flags take effect, or are refused without `--follow`.
Cause: tributary/src/local.rs `Up::run` reads `self.following` only if `--follow` is given, and clap does not require that.
Fix: `requires = "follow"`, or send the choices without a server.
"""
from ke_support import *

pg, program = Postgres(), os.path.abspath(sys.argv[1]); place = tempfile.mkdtemp(prefix="up-", dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, place, True)
def cluster(verb, *words): return subprocess.run([program, "cluster", verb, "--dir", place, *words], capture_output=True, text=True, timeout=60)
atexit.register(cluster, "down"); app = pg.conn()
app.q("CREATE TABLE secrets (id int PRIMARY KEY, owner int, v text); INSERT INTO secrets SELECT n, n % 10, 'x' FROM generate_series(1, 20000) n; ANALYZE secrets")
assert cluster("up", "--nodes", "1", "--base-port", "17000", "--follow", pg.url()).returncode == 0 and cluster("down").returncode == 0
again = cluster("up", "--exclude", "secrets", *(["--follow", pg.url()] if CONTROL else [])); print("cluster up:", again.returncode, again.stdout.strip(), again.stderr.strip())
if again.returncode and "--follow" in again.stderr: verdict(False, "it was refused")
assert again.returncode == 0; c = Session(17000)
is_held = until(lambda: c.q("SELECT count(*) FROM secrets WHERE owner = 1") and "followed" in str(c.q("SHOW tributary.tables")), 15)
verdict(is_held, f"published: {published(app)}; tables: {c.q('SHOW tributary.tables')}")
