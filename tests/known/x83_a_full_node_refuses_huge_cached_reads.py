"""A client with some hundreds of connections can fill a node's memory for statements so that others' cached reads of many hundreds of columns are refused.

What happens: it leaves an unnamed statement on each of many connections. A resident key's query that is not among the node's shared statements
gets 40001 until those connections close, if it takes 128 KiB once it is bound, or its text is over 32 KiB.
So does one whose parameters take 128 KiB, and a longer message than that ends its connection. Smaller ones are still answered.

What should happen: a resident key is answered (promise 5).

Cause: value/src/heap.rs has one total for all roles, and only what is under 128 KiB is exempt from it. It takes a quota for each role.
"""
from lib import *

def msg(tag, body=b""): return tag + struct.pack("!I", len(body) + 4) + body

c = Cluster(1, init=("--replicas", "1")); a = c.conn(0, 60)
READ = "SELECT " + ",".join(f"t.v AS c{i}" for i in range(1000)) + " FROM t WHERE id = "
for sql in ("CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)", f"CREATE CACHE c AS {READ} $1", READ + "1"): a.q(sql)
LIST = "SELECT v FROM t WHERE id = ANY($1)"; a.q(f"CREATE CACHE l AS {LIST}")
def read_list(length):
    try: return c.conn(0, 60).x(LIST, "{" + ",".join(map(str, range(length))) + "}")
    except (Err, OSError) as e: return repr(e)
assert read_list(10000) == read_list(30000) == [("1",)]
hogs = []
def keep(size, levels):
    "Has a new connection keep two to the power of `levels` copies of a string."
    hogs.append(c.conn(0, 60))
    doublings = "".join(f", c{i + 1} AS (SELECT x FROM c{i} UNION ALL SELECT x FROM c{i})" for i in range(levels))
    sql = f"WITH c0 AS (SELECT string_agg('a', '{'s' * size}') x){doublings} SELECT {len(hogs)} FROM c{levels}"
    hogs[-1].s.sendall(msg(b"P", f"\0{sql}\0\0\0".encode()) + msg(b"S"))
    try: hogs[-1].results(); return True
    except Err: return False
for size, levels in ((1 << 20, 7), (1 << 20, 3), (1 << 20, 0), (30000, 3)):
    while keep(size, levels): pass
for _ in range(40): keep(20000, 0)
answers = [a.t(READ + "1 /* a new trace id */"), read_list(10000), read_list(30000)]
print(len(hogs), "connections:", *(str(answer)[:120] for answer in answers), sep="\n")
verdict(any(isinstance(answer, str) for answer in answers), "a cached read was refused")
