"""Shared by the f* scripts: a throw-away PostgreSQL with wal_level=logical, and a cluster that follows it.

Run as root (PostgreSQL is started as the user postgres) or as any ordinary user.
PG_BINDIR names another PostgreSQL's programs; the default is `pg_config --bindir`.
"""
import pwd, re, urllib.request
from lib import *

def msg(tag, body=b""): return tag + struct.pack("!I", len(body) + 4) + body
def cstr(text): return (text if isinstance(text, bytes) else text.encode()) + b"\0"
def Q(sql): return msg(b"Q", cstr(sql))
def P(sql, name="", types=()): return msg(b"P", cstr(name) + cstr(sql) + struct.pack(f"!H{len(types)}I", len(types), *types))
def B(params=(), name="", portal="", binary=False):
    value = lambda v: struct.pack("!i", -1) if v is None else struct.pack("!i", len(str(v).encode())) + str(v).encode()
    return msg(b"B", cstr(portal) + cstr(name) + b"\0\0" + struct.pack("!H", len(params)) + b"".join(map(value, params)) + (b"\0\1\0\1" if binary else b"\0\0"))
def D(what="P", name=""): return msg(b"D", what.encode() + cstr(name))
def E(portal="", limit=0): return msg(b"E", cstr(portal) + struct.pack("!i", limit))
def C(what="S", name=""): return msg(b"C", what.encode() + cstr(name))
S, H = msg(b"S"), msg(b"H")

class Session(Conn):
    "A connection as any user of any database, to a server that asks for no password."
    def __init__(s, port, user="app", database="shop", timeout=30, host="127.0.0.1", **settings):
        s.port, s.notices = port, []
        s.s = socket.create_connection((host, port), timeout); s.s.setsockopt(6, socket.TCP_NODELAY, 1)
        s.f = s.s.makefile("rb", 1 << 16)
        b = struct.pack("!I", 196608) + b"".join(cstr(k) + cstr(v) for k, v in dict(user=user, database=database, **settings).items()) + b"\0"
        s.s.sendall(struct.pack("!I", len(b) + 4) + b)
        while True:
            t, b = s.recv()
            if t == b"E": raise s.err(b)
            if t == b"K": s.key = b
            if t == b"Z": return
    def talk(s, *messages, readies=None):
        "Sends raw messages, and returns the replies up to the last ReadyForQuery, in a form that can be compared."
        s.s.sendall(b"".join(messages)); out = []
        left = sum(m[:1] in b"SQ" for m in messages) if readies is None else readies
        while left:
            t, b = s.recv(); left -= t == b"Z"
            out.append(("E", s.err(b).code) if t in b"EN" else (t.decode(), b))
        return out

class Postgres:
    def __init__(s, port=16990, settings=(), initdb=("--locale=C",), bindir=None, copy_of=None):
        s.bindir = bindir or os.environ.get("PG_BINDIR") or subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
        s.port, s.settings, s.p = int(os.environ.get("PORT", 17000)) - 17000 + port, list(settings), None
        s.dir = tempfile.mkdtemp(prefix="pg-", dir=os.environ.get("WORK")); s.data = s.dir + "/data"
        s.who = {}
        if os.geteuid() == 0:
            owner = pwd.getpwnam("postgres"); os.chown(s.dir, owner.pw_uid, owner.pw_gid)
            s.who = dict(user=owner.pw_uid, group=owner.pw_gid, extra_groups=[])
        atexit.register(s.close)
        if copy_of: copy_of(s); return
        s.run("initdb", "-D", s.data, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-sync", *initdb)
        s.start()
        c = s.conn("postgres", "postgres")
        for sql in ["CREATE ROLE app LOGIN", "CREATE DATABASE shop OWNER app",   # and the rest as docs/follow.md says
                    "CREATE ROLE tributary LOGIN REPLICATION IN ROLE app", "GRANT CREATE ON DATABASE shop TO tributary",
                    "GRANT pg_read_all_settings TO tributary"]: c.q(sql)
        c.close()
    def run(s, program, *a):
        r = subprocess.run([f"{s.bindir}/{program}", *a], capture_output=True, text=True, cwd="/", **s.who)
        assert r.returncode == 0, r.stderr
    def start(s, port=None, more=()):
        s.port = port or s.port
        flags = [f for it in ["wal_level=logical", "unix_socket_directories=", "shared_buffers=32MB", "timezone=UTC", "max_prepared_transactions=10", "max_slot_wal_keep_size=10GB", *s.settings, *more] for f in ("-c", it)]
        log = open(s.dir + "/log", "a")
        s.p = subprocess.Popen([s.bindir + "/postgres", "-D", s.data, "-p", str(s.port), *flags], stdout=log, stderr=log, cwd="/", **s.who)
        for _ in range(600):
            try: return s.conn("postgres", "postgres").close()
            except (Err, OSError): time.sleep(.05)
        raise RuntimeError("PostgreSQL did not start: " + s.log())
    def stop(s, sig=signal.SIGINT):
        "SIGINT is a fast shutdown, and SIGQUIT a crash."
        if s.p and s.p.poll() is None: s.p.send_signal(sig); s.p.wait()
    def conn(s, user="app", database="shop", **k): return Session(s.port, user, database, **k)
    def log(s, n=15): return "".join(open(s.dir + "/log", errors="replace").readlines()[-n:])
    def url(s, user="tributary"): return f"postgres://{user}@127.0.0.1:{s.port}/shop"
    def close(s):
        s.stop(signal.SIGQUIT)
        if not os.environ.get("KEEP"): shutil.rmtree(s.dir, ignore_errors=True)

os.environ.setdefault("TRIBUTARY_INCLUDE", "public.*,app.*,s.*")

class Front(Cluster):
    "A cluster in front of `pg`."
    def __init__(s, pg, nodes=1, url=None, shards=1, **k):
        super().__init__(nodes=nodes, init=("--shards", str(shards)), **k); s.pg = pg
        r = s.cli("follow", url or pg.url()); assert r.returncode == 0, r.stderr
        s.advice = r.stderr
        for i in range(nodes): assert until(lambda: s.session(i).one("SELECT current_database()") == "shop"), "a node does not relay"
    def conn(s, i=0, timeout=30, **k): return s.session(i, timeout=timeout) if hasattr(s, "pg") else super().conn(i, timeout, **k)
    def session(s, i=0, user="app", database="shop", **k): return Session(s.sql(i), user, database, **k)
    def metric(s, i, name):
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{s.sql(i) + 2}/metrics", timeout=5).read().decode()
        return sum(float(l.split()[-1]) for l in text.splitlines() if l.startswith(name))
    def hits(s, i=0): return int(s.metric(i, 'tributary_follow_reads_total{by="cache"}'))
    def warm(s, c, sql, i=0, seconds=20):
        "Runs `sql` on `c` until a cache answers it. Returns whether one did."
        def once(): before = s.hits(i); c.q(sql); return s.hits(i) > before
        return until(once, seconds)

def until(test, seconds=20, pause=.05):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if test(): return True
        except (Err, OSError): pass
        time.sleep(pause)
    return False

def follower(front):
    "The index of the node that reads the stream."
    status = front.cli("status").stdout
    address = re.search(r"^%s\s+(\S+)" % re.search(r"node (\d+) follows", status)[1], status, re.M)[1]
    return [front.peer(i) for i in range(front.n)].index(address)
