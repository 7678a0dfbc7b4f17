"""Shared by the po* scripts: one scenario is played straight to PostgreSQL and through a node, and what the clients got is compared.

`Rig(backends=N)` is a node with the default `--pool auto`, in front of a PostgreSQL with the default `max_connections = 100`. Idle
connections of another application then fill that until the node keeps about N backends, so its few clients share as hundreds would.
With CONTROL=1 PostgreSQL is left empty, so nothing is shared. With POOL=1 in the environment, `--pool N` is used in place of the filling.
A login that is refused with 53300, as PostgreSQL itself would refuse it, counts as right.
"""
from f_support import *

CONTROL = bool(os.environ.get("CONTROL"))
PASSWORD = "first-password"

def run(sql, *params): return [P(sql), B(params), E()]

class Client:
    "A raw client that can log in by SCRAM, and that outlives a wait without an answer."
    def __init__(s, port, database, user="app", password=PASSWORD, **settings):
        s.port, s.buffer, s.status, s.parameters, s.heard = port, b"", None, {}, []
        s.s = socket.create_connection(("127.0.0.1", port), 70); s.s.setsockopt(6, socket.TCP_NODELAY, 1)
        b = struct.pack("!I", 196608) + b"".join(cstr(k) + cstr(v) for k, v in dict(user=user, database=database, **settings).items()) + b"\0"
        s.s.sendall(struct.pack("!I", len(b) + 4) + b)
        while True:
            t, b = s.recv(70)
            if t == b"E": raise Conn.err(s, b)
            if t == b"K": s.key, s.pid = b, struct.unpack("!I", b[:4])[0]
            if t == b"Z": return
            if t == b"R" and b[3] == 10:
                first = "n=,r=" + base64.b64encode(os.urandom(18)).decode(); m = ("n,," + first).encode()
                s.send(msg(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(m)) + m))
            if t == b"R" and b[3] == 11:
                sf = b[4:].decode(); d = dict(p.split("=", 1) for p in sf.split(","))
                sp = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(d["s"]), int(d["i"]))
                ck = hmac.digest(sp, b"Client Key", "sha256"); fin = "c=biws,r=" + d["r"]
                sig = hmac.digest(hashlib.sha256(ck).digest(), f"{first},{sf},{fin}".encode(), "sha256")
                s.send(msg(b"p", (fin + ",p=" + base64.b64encode(bytes(x ^ y for x, y in zip(ck, sig))).decode()).encode()))
    def recv(s, seconds):
        end = time.time() + seconds
        while len(s.buffer) < 5 or len(s.buffer) < 1 + struct.unpack("!I", s.buffer[1:5])[0]:
            s.s.settimeout(max(end - time.time(), .001)); more = s.s.recv(1 << 16)
            if not more: raise ConnectionError("connection lost")
            s.buffer += more
        size = 1 + struct.unpack("!I", s.buffer[1:5])[0]
        t, b, s.buffer = s.buffer[:1], s.buffer[5:size], s.buffer[size:]
        if t == b"Z": s.status = b.decode()
        if t == b"S": k, v = b.decode().split("\0")[:2]; s.parameters[k] = v
        if t == b"A": s.heard.append((struct.unpack("!I", b[:4])[0], b[4:].decode().split("\0")[1]))
        return t, b
    def send(s, *messages):
        try: s.s.sendall(b"".join(messages))
        except OSError: pass
    def read(s, readies=1, seconds=40, until_error=False):
        "Rows as `a|b`, errors as `ERROR code`, and `ENDED` or `NO ANSWER`, up to so many ReadyForQuery. `s.tags` has the command tags."
        out, s.tags, end = [], [], time.time() + seconds
        while readies:
            try: t, b = s.recv(end - time.time())
            except socket.timeout: return out + ["NO ANSWER"]
            except OSError: return out + ["ENDED"]
            readies -= t == b"Z"
            if t == b"C": s.tags.append(b[:-1].decode())
            if t == b"E":
                s.error = Conn.err(s, b); out.append("ERROR " + s.error.code)
                if until_error: break
            if t == b"D":
                row, at = [], 2
                for _ in range(struct.unpack("!H", b[:2])[0]):
                    n = struct.unpack_from("!i", b, at)[0]; at += 4
                    row.append("NULL" if n < 0 else b[at:at + n].decode()); at += max(n, 0)
                out.append("|".join(row))
        return out
    def talk(s, *messages, seconds=40): s.send(*messages); return s.read(sum(m[:1] in b"SQ" for m in messages), seconds)
    def do(s, sql, seconds=40): return s.talk(Q(sql), seconds=seconds)
    def must(s, *sqls):
        for sql in sqls:
            out = s.do(sql)
            assert not any(it.startswith(("ERROR", "ENDED", "NO ANSWER")) for it in out), (sql, out, getattr(s, "error", None))
        return out
    def turn(s):
        "Runs something in PostgreSQL, which makes a resting session give up its backend if backends are shared."
        return s.do("SELECT clock_timestamp() IS NULL")
    def cancel(s):
        with socket.create_connection(("127.0.0.1", s.port), 10) as c:
            c.sendall(struct.pack("!II", 8 + len(s.key), 80877102) + s.key); c.recv(1)
    def close(s): s.send(msg(b"X")); s.s.close()

class Side:
    "One way to the data: `connect()` is a client, and `direct` is a superuser's connection straight to the same database."
    def __init__(s, rig, port, database, is_node):
        s.rig, s.port, s.database, s.is_node, s.clients = rig, port, database, is_node, []
        s.direct = Client(rig.pg.port, database, "postgres")
    def connect(s, **k): s.clients.append(Client(s.port, s.database, **k)); time.sleep(.05); return s.clients[-1]

class Rig:
    """`backends=None` leaves PostgreSQL empty. With `scram`, `app` logs in by SCRAM without TLS, so the node never learns its password.
    `setup` is run as `app`, and `as_superuser` before it, in the followed database and in a twin of it."""
    def __init__(s, backends=1, setup=(), as_superuser=(), scram=False, explicit=bool(os.environ.get("POOL")), settings=()):
        s.pg, s.backends, s.ballast = Postgres(settings=["fsync=off", *settings]), None if CONTROL else backends, []
        s.admin = Client(s.pg.port, "postgres", "postgres"); s.admin.must("CREATE DATABASE twin OWNER app")
        for database in ["shop", "twin"]:
            for user, sqls in [("postgres", as_superuser), ("app", setup)]:
                c = Client(s.pg.port, database, user)
                if sqls: c.must(*sqls)
                c.close()
        s.front = Front(s.pg)
        if explicit and s.backends:
            r = s.front.cli("follow", s.pg.url(), "--pool", str(backends)); s.backends = None
            if r.returncode: verdict(False, "--pool is refused: " + r.stderr.strip())
            time.sleep(.5)
        if scram:
            s.admin.must("SET password_encryption = 'scram-sha-256'", f"ALTER ROLE app PASSWORD '{PASSWORD}'")
            rules = open(s.pg.data + "/pg_hba.conf").read()
            open(s.pg.data + "/pg_hba.conf", "w").write("host all app 127.0.0.1/32 scram-sha-256\n" + rules)
            s.admin.must("SELECT pg_reload_conf()"); time.sleep(.3)
        s.straight, s.node = Side(s, s.pg.port, "twin", False), Side(s, s.front.sql(0), "shop", True)
    def fill(s):
        "Leaves `backends` + 3 of PostgreSQL's 97 ordinary connections free."
        if not s.backends: return
        s.admin.must("CREATE ROLE other LOGIN")
        count = "SELECT count(*) FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL"
        used = min(int(time.sleep(.1) or s.admin.must(count)[0]) for _ in range(25))   # The cluster's own come and go at first.
        s.ballast = [Client(s.pg.port, "postgres", "other") for _ in range(97 - used - 3 - s.backends)]
    def play(s, scenario):
        "What the scenario returns straight from PostgreSQL, and through the node."
        want = scenario(s.straight)
        for c in s.straight.clients: c.close()
        s.fill()
        try: return want, scenario(s.node)
        except Err as e:
            if e.code != "53300": raise
            verdict(False, f"a login was refused: {e}")
    def compare(s, scenario, what):
        want, got = s.play(scenario)
        verdict(got != want, f"{what}: PostgreSQL gives {want}, and the node {got}")
    def keep(s, c, *messages, seconds=20):
        "Repeats a batch until the node answers it by itself. Returns whether it did."
        def once(): before = s.front.hits(); c.talk(*messages); return s.front.hits() > before
        return until(once, seconds)
