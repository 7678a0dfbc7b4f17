"""A client with some hundreds of connections can fill a node's memory for statements so that others' cached reads of over 128 tokens are refused.

What happens: it prepares statements until it is refused, and then leaves an unnamed statement on each of many connections. A resident key's query that is
not among the node's shared statements must be parsed, finds no room for that, and gets 40001 until those connections close.
Statements that are prepared already, and shorter ones, are still answered.

What should happen: a resident key is answered (promise 5).

Cause: value/src/heap.rs has one total for all roles. Named statements stop short of it (`check_room`), but unnamed statements, portals and what is under
128 KiB for a connection can use the rest. Whether a cache serves a text is known only once it has been parsed and bound. It takes a quota for each role.
"""
from lib import *

def msg(tag, body=b""): return tag + struct.pack("!I", len(body) + 4) + body

c = Cluster(1, init=("--replicas", "1")); a = c.conn(0, 60)
READ = "SELECT " + ",".join(f"t.v AS c{i}" for i in range(40)) + " FROM t WHERE id = "
for sql in ("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)", f"CREATE CACHE c AS {READ} $1", READ + "1"): a.q(sql)
hogs, n = [], 0
def prepare(conn, items, is_named):
    global n; n += 1
    sql = f"SELECT {n}, coalesce(" + ",".join(["id"] * items) + ") FROM t"
    conn.s.sendall(msg(b"P", f"{f's{n}' if is_named else ''}\0{sql}\0\0\0".encode()) + msg(b"S"))
    try: conn.results(); return True
    except Err: return False
for items, is_named in ((9000, True), (300, True), (1500, False), (300, False), (60, False)):
    for _ in range(300):
        hogs.append(c.conn(0, 60))
        if not prepare(hogs[-1], items, is_named): break
        while is_named and prepare(hogs[-1], items, True): pass
answer = a.t(READ + "1 /* a new trace id */"); print(len(hogs), "connections:", str(answer)[:120])
verdict(isinstance(answer, str), "a cached read was refused")
