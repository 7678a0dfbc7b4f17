"""Shared by the op* scripts; standard library only. PG_BINDIR names another PostgreSQL's programs than those of `pg_config`."""
from b_support import *

CONTROL = bool(os.environ.get("CONTROL"))
PROGRAM = os.path.abspath(sys.argv[1])

if os.environ.get("PG_BINDIR"):
    _run = subprocess.run
    def _with_bindir(command, *a, **k):
        if command == ["pg_config", "--bindir"]: return subprocess.CompletedProcess(command, 0, os.environ["PG_BINDIR"])
        return _run(command, *a, **k)
    subprocess.run = _with_bindir

def scratch():
    path = tempfile.mkdtemp(prefix="op-", dir=os.environ.get("WORK")); atexit.register(shutil.rmtree, path, True); return path

def command(*words, seconds=60, env=None, program=PROGRAM):
    "The status and the output of a command. The status is None if it had to be interrupted."
    p = subprocess.Popen([program, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, **(env or {})})
    try: output = p.communicate(timeout=seconds)[0]; return p.returncode, output
    except subprocess.TimeoutExpired: p.send_signal(signal.SIGINT); return None, p.communicate()[0]

def psql(pg, target, sql):
    "What a statement prints, or 'ERROR'."
    r = subprocess.run([pg.bin + "/psql", "-XAt", target, "-c", sql], capture_output=True, text=True)
    return "ERROR" if r.returncode else r.stdout.strip()

def judge_imports(cases):
    """Each case is a name, the source, a statement whose answer must be the same (or None, if the thing cannot be taken at all),
    and words of which the report must have one if it is not. Returns the names of those that differ unlisted."""
    pg, silent = Postgres(), []
    for n, (name, source, sql, words) in enumerate(cases):
        db = f"source{n}"; pg.psql(f"CREATE DATABASE {db}")
        made = pg.psql(source.replace("THIS_DATABASE", db), db); assert made.returncode == 0, made.stderr
        cluster = Cluster(1); status, report = run_import(cluster, pg.url(db))
        expected, got = (psql(pg, pg.url(db), sql), psql(pg, url(cluster), sql)) if sql else ("it", "nothing"); cluster.close()
        listed = report.partition("Not as in the source")[2].lower()
        is_right = status != 0 or got == expected or any(word.lower() in listed for word in words)
        print(f"{'ok   ' if is_right else 'WRONG'} {name}: the source has {expected!r}, the cluster {got!r}; the import exits {status} and lists {listed.split(chr(10))[1:-1]}")
        if not is_right: silent.append(name)
    return silent

class Joined(Cluster):
    "A cluster whose nodes get the --join that `join(cluster)` gives. It is started, but not initialized."
    def __init__(s, nodes, join, port=17000):
        s.bin, s.port, s.n, s.dir, s.p, s.password, s.admin, s.join = PROGRAM, port, nodes, scratch(), {}, None, [], join
        atexit.register(s.close)
        for i in range(nodes): s.start(i)
    def start(s, i):
        open(f"{s.dir}/node{i}.toml", "w").write(f'data-dir = "{s.dir}/node{i}"\nsql = "127.0.0.1:{s.sql(i)}"\npeer = "{s.peer(i)}"\n'
            f'http = "127.0.0.1:{s.sql(i) + 2}"\nthreads = 2\nno-polling = true\njoin = "{s.join(s)}"\n')
        log = open(f"{s.dir}/node{i}.log", "a")
        s.p[i] = subprocess.Popen([s.bin, "node", "--config", f"{s.dir}/node{i}.toml"], stdout=log, stderr=log)
    def init(s, seconds=30): return command("init", "--peer", s.peer(0), "--nodes", str(s.n), "--shards", str(4 * s.n), seconds=seconds)

def in_checkout(path): return open(f"{CHECKOUT}/{path}").read()

def demand_free(*ports):
    "For scripts that have to use well-known ports, and must not meet a server that is already there."
    for port in ports:
        with socket.socket() as s: s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1); s.bind(("127.0.0.1", port))

def import_beside(pg, cluster, ddl):
    "Imports with one job, and sends `ddl` to the source once the first table, `aaa`, has begun to arrive. Returns the status, the report and the DDL's answer."
    made = pg.psql("CREATE TABLE aaa (id int PRIMARY KEY, s text); INSERT INTO aaa SELECT n, repeat('x', 100) FROM generate_series(1, 300000) n"); assert made.returncode == 0, made.stderr
    watcher, migration = pg.conn(), Session(pg.conn(90))
    importer = subprocess.Popen([cluster.bin, "import", pg.url(), "--into", url(cluster), "--jobs", "1"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    atexit.register(importer.kill)
    while importer.poll() is None and not watcher.q("SELECT FROM pg_stat_activity WHERE query LIKE 'COPY%aaa%'"): time.sleep(.005)
    assert importer.poll() is None, importer.communicate()[0]
    migration.run(ddl, 0); report = importer.communicate(timeout=90)[0]; migration.last.join(30)
    return importer.returncode, report, migration.answers[0][1]
