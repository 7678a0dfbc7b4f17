"""If a PostgreSQL is cut off from every node, caches go on answering, and lack what is written straight to it. Needs PostgreSQL 15.

What happens: the nodes take it to have stopped, and serve the sessions that are open. Commits through a member are never missed.
What should: no answer is over a second old.
Cause: to the nodes such a cut looks just like a crash, through which caches are meant to be served. See follow/src/freshness/outage.rs.
"""
from f_support import *

READ, links = "SELECT n FROM t WHERE id = 1", []
pg = Postgres(); direct = pg.conn(); door = socket.create_server(("127.0.0.1", 0))
def pipe(a, b):
    try:
        while data := a.recv(1 << 16): b.sendall(data)
    except OSError: pass
def admit():
    while True:
        try: a = door.accept()[0]
        except OSError: return
        b = socket.create_connection(("127.0.0.1", pg.port)); links.extend((a, b))
        for ends in (a, b), (b, a): ends[0].setsockopt(6, socket.TCP_NODELAY, 1); threading.Thread(target=pipe, args=ends, daemon=True).start()
threading.Thread(target=admit, daemon=True).start()
direct.q("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
c = Front(pg, nodes=3, url=f"postgres://tributary@127.0.0.1:{door.getsockname()[1]}/shop")
c.session().q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")
reader = c.session(); assert c.warm(reader, READ)
for link in [door, *links]:
    try: link.shutdown(socket.SHUT_RDWR)
    except OSError: pass
direct.q("UPDATE t SET n = 1"); time.sleep(3)
said = reader.t(READ)
verdict(said == [("0",)], f"three seconds after n became 1, a read gave {said}")
