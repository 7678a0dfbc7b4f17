"""Promise O21, T8. docs/operations.md: on SIGTERM a node "finishes the statements under way". A batched COPY's error counts the rows loaded.

What happens: a client streams a batched COPY, which needs one more second. Its node gets SIGTERM, as in a rolling restart, and closes the connection
at once, with no message. Some of the rows are loaded, and the client is not told how many. A COPY without batches is cut too, and loads nothing.
What should: the COPY gets the time that other statements get, and after that an error with its count.

Cause: gateway/src/wire/mod.rs heeds `connections.closing()` whenever it waits for the client, even in the middle of a COPY.
"""
from co_support import *

c = Cluster(3); client = c.conn(0)
client.q("CREATE TABLE t (id int PRIMARY KEY, note text)"); client.q("SET tributary.copy_in_batches = on")
client.start("COPY t FROM STDIN"); assert client.recv()[0] == b"G"
try:
    for piece in range(100):
        if piece == 60 and not CONTROL: c.p[0].send_signal(signal.SIGTERM)
        client.send(b"d", "".join(f"{piece * 200 + i}\t{'x' * 1000}\n" for i in range(200)).encode()); time.sleep(.025)
    client.send(b"c", b"")
except OSError: print(f"the connection closed at piece {piece}; the signal came at 60")
try: client.results(); answer = client.tag
except (Err, OSError) as e: answer = repr(e)
print("answer:", answer, "rows loaded:", insist(c.conn(1), "SELECT count(*) FROM t"))
verdict(answer != "COPY 20000", "SIGTERM did not let a COPY finish")
