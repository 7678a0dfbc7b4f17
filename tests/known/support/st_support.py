"""Shared by the st* scripts: sizes and rates, with a cap on what a node may take."""
from f_support import *
from s_support import cpu_seconds, last_words

CONTROL = bool(os.environ.get("CONTROL"))

def many_files(n=20000):
    "Raises the limit on descriptors, for this process and the nodes that it starts."
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (n if hard == resource.RLIM_INFINITY else min(n, hard), hard))

def one_node(*setup, **more):
    "A cluster of one node, and a connection to it that has no timeout."
    c = Cluster(nodes=1, init=("--replicas", "1", "--shards", "2"), as_gib=12, **more)
    a = c.conn(0, 120); a.q("SET statement_timeout = 0")
    for sql in setup: a.q(sql)
    return c, a

def timed(act):
    began = time.time(); outcome = act(); return outcome, time.time() - began

def outcomes(conns):
    "Reads the reply that each connection is owed. Returns how many there were of each kind."
    seen = {}
    for x in conns:
        try: x.results(); kind = "ok"
        except Err as e: kind = str(e)[:70]
        except OSError: kind = "no reply"
        seen[kind] = seen.get(kind, 0) + 1
        if kind == "no reply": break
    return seen

class Ceiling(threading.Thread):
    "Notes the largest memory of any node, and stops one that passes `mib`, to spare the machine."
    def __init__(s, cluster, mib=4096):
        super().__init__(daemon=True); s.c, s.mib, s.peak, s.passed = cluster, mib, 0, False; s.start()
    def run(s):
        while True:
            for i in list(s.c.p):
                s.peak = max(s.peak, s.c.mem(i))
                if s.peak > s.mib: s.passed = True; s.c.stop(i); return
            time.sleep(.02)

def notified(conn, seconds):
    "Waits for a notification. Being disconnected counts too, since the client then reads again."
    conn.s.settimeout(seconds)
    try:
        while conn.recv()[0] not in b"AE": pass
    except socket.timeout: return False
    except OSError: pass
    return True
