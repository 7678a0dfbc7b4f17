"""Shared by the rd* scripts: what a client has heard while its commit waits in a deferred trigger."""
from ke_support import *
import select

SCHEMA = """CREATE TABLE load (n int); CREATE TABLE items (id int PRIMARY KEY, v text); INSERT INTO items VALUES (1, 'a'), (2, 'b');
CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.n = 7 THEN RAISE NOTICE 'checking'; END IF; PERFORM pg_advisory_xact_lock_shared(1);
  IF NEW.n = 13 THEN RAISE check_violation; END IF; RETURN NULL; END$$;
CREATE CONSTRAINT TRIGGER wait AFTER INSERT ON load INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION wait();
CREATE FUNCTION put(n int, size int) RETURNS text LANGUAGE sql AS 'INSERT INTO load VALUES (n); SELECT repeat(''x'', size)'"""
READ = "SELECT v FROM items WHERE id = 1"
WAITERS = "FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
def run(sql): return P(sql) + B() + E()

def setup(**k):
    pg = Postgres(); direct = pg.conn(); direct.q(SCHEMA); front = Front(pg, **k); c = front.session()
    c.q("CREATE CACHE item AS SELECT v FROM items WHERE id = $1"); assert front.warm(c, READ); c.close()
    return pg, front, pg.conn("postgres")

def hear(c, quiet=.2, until_tag=None):
    "The messages that arrive until there has been silence for so long, or one with that tag."
    buf, out = getattr(c, "buf", b""), []
    while True:
        while len(buf) >= 5 and len(buf) > (n := struct.unpack("!I", buf[1:5])[0]):
            t, b, buf = chr(buf[0]), buf[5:n + 1], buf[n + 1:]
            out.append(f"C({b[:-1].decode()})" if t == "C" else f"{t}({c.err(b).code})" if t in "EN" else "Z" + b.decode() if t == "Z" else t)
        if until_tag and any(it[0] == until_tag for it in out) or not select.select([c.s], [], [], quiet)[0]: break
        try: more = c.s.recv(1 << 20)
        except OSError: more = b""
        if not more: out.append("EOF"); break
        buf += more
    c.buf = buf; return out

def send(c, steps):
    "Bytes are sent, a number is a pause, and a letter is a reply to wait for. Returns what was heard meanwhile."
    heard = []
    for step in steps:
        if isinstance(step, bytes): c.s.sendall(step)
        elif isinstance(step, str): heard += hear(c, 5, step)
        else: time.sleep(step)
    return heard

def held(admin, c, steps, end=None, quiet=.2):
    "What `c` hears before its commit can go on, and what after. `end` is called in place of letting it go on."
    admin.q("SELECT pg_advisory_lock(1)"); before = send(c, steps)
    if not until(lambda: admin.one("SELECT count(*) " + WAITERS) == "1", 5, .005): before.append("NO-WAIT")
    before += hear(c, quiet)
    if end: end()
    admin.t("SELECT pg_advisory_unlock(1)")
    return " ".join(before), " ".join(hear(c, 3, "Z"))
