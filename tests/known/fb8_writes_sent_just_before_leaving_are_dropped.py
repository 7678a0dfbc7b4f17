"""Writes that a client sends just before its Terminate are dropped.

What happens: a client sends its last writes and Terminate, and shuts its side of the connection without waiting for the replies. PostgreSQL runs them. A node drops a BEGIN … COMMIT, a COPY, and an INSERT
of 300 kB, though it ran them all before messages had to wait for their turn. None had been acknowledged.
What should: the same rows as straight in PostgreSQL (F8).
Cause: gateway/src/relay/mod.rs `exchange` ends the session at the end of the client's input, and `close` sends on only `to_send`. What `take_requests` had held back is still in `requests.buffer`.
CONTROL=1 waits before it shuts the connection.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY)", "CREATE TABLE log (way text, body text)"])
rig.node.connect().must("CREATE CACHE c AS SELECT id FROM items WHERE id = $1")
WAYS = [[Q("BEGIN"), Q("INSERT INTO log VALUES ('transaction')"), Q("COMMIT")],
        [Q("COPY log (way) FROM STDIN"), msg(b"d", b"copy\n"), msg(b"c")],
        [*run(f"INSERT INTO log VALUES ('large', '{'x' * 300000}')"), S]]
def scenario(side):
    for messages in WAYS:
        c = side.connect(); c.send(*messages, msg(b"X"))
        if CONTROL: time.sleep(1)
        c.s.shutdown(socket.SHUT_WR); c.read(9, 5)
    time.sleep(.5)
    return side.direct.must("SELECT way FROM log ORDER BY way")
rig.compare(scenario, "what was stored")
