"""Shared by the s* scripts: runs one attack against a fresh node, and watches what becomes of the node."""
from lib import *

# The hostile-statement test fails a node that passes 4 GiB (docs/limits.md). Here it is then stopped, to spare the machine.
MOST_MIB = 4096

def msg(tag, body=b""): return tag + struct.pack("!I", len(body) + 4) + body

def secure_node(setup=(), nodes=1, port=17600, init=None, **more):
    "A secure cluster with the roles `reader` (read_only) and `writer` (read_write), and a table t(id, v) of one row."
    c = Cluster(nodes=nodes, port=port, secure=True, as_gib=10, init=init or (("--replicas", "1") if nodes == 1 else ()), **more)
    a = c.conn()
    for sql in ("CREATE ROLE reader PASSWORD 'reader'", "CREATE ROLE writer PASSWORD 'writer' IN ROLE read_write",
                "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'one')", *setup): a.q(sql)
    a.close()
    return c

def last_words(c, i=0):
    lines = open(f"{c.dir}/node{i}.log", errors="replace").read().splitlines()
    for at, line in enumerate(lines):
        if "panicked at" in line: return " ".join(lines[at:at + 2])[:260]
        if "overflowed its stack" in line or "memory allocation of" in line: return line[:200]
    return f"exit status {c.p[i].poll()}"

def attack(c, act, role="reader", seconds=90):
    "Runs act(connection). Returns (what befell the node, or None; the answer; seconds taken; peak MiB)."
    conn, answer, peak, t0 = c.conn(0, seconds + 5, role, None if role == "tributary" else role), ["no answer"], 0, time.time()
    def run():
        try: answer[0] = act(conn)
        except (Err, OSError, struct.error) as e: answer[0] = f"{type(e).__name__} {e}"
    thread = threading.Thread(target=run, daemon=True); thread.start()
    while True:
        done = not thread.is_alive() or time.time() - t0 > seconds
        if done: took = time.time() - t0; time.sleep(.3)
        for i in c.p:
            peak = max(peak, c.mem(i, "VmHWM"))
            if c.p[i].poll() is not None: return f"node {i} died: {last_words(c, i)}", str(answer[0])[:160], time.time() - t0, peak
            if peak > MOST_MIB:
                c.stop(i); return f"node {i} passed {MOST_MIB} MiB and was still growing", str(answer[0])[:160], time.time() - t0, peak
        if done: return None, str(answer[0])[:160], took, peak
        time.sleep(.02)

def table(cases, setup=(), **more):
    "Each case is (name, role, SQL or a function of a connection), and gets a node of its own. Returns the names of those that stopped it."
    bad = []
    for name, role, act in cases:
        if len(sys.argv) > 2 and not any(word in name for word in sys.argv[2:]): continue
        c = secure_node(setup, **more)
        harm, answer, took, peak = attack(c, act if callable(act) else lambda conn: conn.t(act), role)
        print(f"{'BAD' if harm else 'ok '} {name} [{role}]: {harm or answer} ({took:.1f} s, peak {peak} MiB)")
        if harm: bad.append(name)
        c.close()
    return bad

def forged_token(conn, ahead=1 << 40):
    "A well-formed token for an epoch that will never come. All that it takes is any real token."
    def mix(b):
        b = (b ^ b >> 30) * 0xbf58476d1ce4e5b9 % 2**64; b = (b ^ b >> 27) * 0x94d049bb133111eb % 2**64
        return b ^ b >> 31
    cluster, epoch, _ = (int(part, 16) for part in conn.one("SHOW tributary.token").split("-")); epoch += ahead
    return f"{cluster:x}-{epoch:x}-{mix(mix(cluster) ^ epoch) % 2**32:08x}"

def cpu_seconds(c, i=0):
    fields = open(f"/proc/{c.p[i].pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
