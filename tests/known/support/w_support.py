"""Shared by the w* scripts."""
from f_support import *

def release(pg): return int(pg.conn().one("SHOW server_version_num")) // 10000
def needs(fits, what):
    if not fits: print(f"broken run: this needs {what}; set PG_BINDIR"); sys.exit(2)
def reason(c, sql): return c.q("EXPLAIN " + sql)[-1][0]

def hits_of(front, rounds, times=20, before=()):
    "How often a cache answers. Each round is some messages, and the tag of the reply that the client then waits for."
    c = front.session(); [c.talk(*it) for it in before]; start = front.hits()
    for _ in range(times):
        for messages, last in rounds:
            c.s.sendall(b"".join(messages)); tag = None
            while tag != last: tag, body = c.recv(); assert tag != b"E", body
    return front.hits() - start

def one_cache():
    pg = Postgres(); front = Front(pg); c = front.session(); sql = "SELECT title FROM posts WHERE id = $1"
    c.q("CREATE TABLE posts (id int PRIMARY KEY, title text); INSERT INTO posts VALUES (1, 'one')"); c.q("CREATE CACHE post AS " + sql)
    assert front.warm(c, sql.replace("$1", "1"))
    return pg, front, c, sql

def median_write(c, times=15):
    "In milliseconds."
    taken = []
    for _ in range(times): began = time.time(); c.q("UPDATE posts SET title = title"); taken.append(time.time() - began)
    return sorted(taken)[times // 2] * 1000

def with_tls(pg):
    "Restarts it with a certificate of its own, whose path is returned."
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1",
        "-keyout", pg.data + "/server.key", "-out", pg.data + "/server.crt"], capture_output=True, check=True, **pg.who)
    pg.stop(); pg.start(more=["ssl=on"]); return pg.data + "/server.crt"

def shakes_hands_at_once(port):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False; context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols(["postgresql"])
    try: return context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5)).selected_alpn_protocol() == "postgresql"
    except OSError as error: print(f"port {port}: {error!r}"); return False
