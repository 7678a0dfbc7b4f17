"""In front of a PostgreSQL, a client that shuts down its sending side gets no replies, and its writes behind a cached read are dropped.

What happens: a client sends an INSERT, a cached read and another INSERT, says that it has finished sending, as `nc -N` and some tunnels do, and waits for the answers.
    PostgreSQL runs and answers all three. A node closes the connection with no answer, having run only the first.
What should: whatever works on PostgreSQL works (F8). On own tables, wire/departure.rs allows for such a client.
Cause: gateway/src/relay/mod.rs, `exchange`, ends the session at the end of the client's input, whatever is still buffered or unanswered.
Fix: stop reading, finish what has been received, and end only when a write to the client fails.
"""
from ke_support import *

pg = Postgres(); direct = pg.conn(); direct.q("CREATE TABLE visits (id int PRIMARY KEY)")
front = Front(pg); c = front.session(); sql = "SELECT id FROM visits WHERE id = 1"
c.q("CREATE CACHE visit AS SELECT id FROM visits WHERE id = $1"); assert front.warm(c, sql)
def play(c):
    direct.q("DELETE FROM visits"); answered = 0
    c.s.sendall(Q("INSERT INTO visits SELECT 1 FROM pg_sleep(0.1)") + Q(sql) + Q("INSERT INTO visits VALUES (2)"))
    if not CONTROL: c.s.shutdown(socket.SHUT_WR)
    try:
        while answered < 3: c.results(); answered += 1
    except OSError: pass
    time.sleep(1); return answered, direct.q("SELECT id FROM visits ORDER BY id")
got, want = play(c), play(pg.conn())
verdict(got != want, f"answers and stored rows: {got} through the node, and {want} on PostgreSQL")
