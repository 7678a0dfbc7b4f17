"""A read that asks for only its first row is run to its end, so a 1 ms read takes seconds, or fails with 57014 at every call.

What happens: asyncpg's `fetchrow` and `fetchval`, and JDBC's `setMaxRows`, put a limit on rows in `Execute`, and PostgreSQL stops there. From its
    second sighting a node runs such a query with no limit, to keep its result. Over a large table, under a `statement_timeout`, the client then
    gets 57014 at every call, for good. Without one it waits for the whole scan.
What should: whatever works on PostgreSQL works (F8).
Cause: gateway/src/relay/local/messages.rs, `bind`, fills at `Bind`, before it has seen the `Execute`'s limit, and conversation/ours.rs,
    `put_execution`, asks for all rows. The sighting has the time and size of the one row. `fill` returns at the interruption before it forgets that.
Fix: neither sight nor fill a batch whose `Execute` has a limit, unless PostgreSQL's reply to it was complete.
"""
from ke_support import *

pg = Postgres(); direct = pg.conn()
direct.q("""CREATE SCHEMA app; CREATE TABLE app.events (id int PRIMARY KEY, body text);
    INSERT INTO app.events SELECT i, 'event ' || i FROM generate_series(1, 600000) i; ANALYZE app.events""")
front = Front(pg); c = front.session()
sql = "SELECT id, to_jsonb(e), md5(body) FROM app.events e WHERE id > $1 ORDER BY id" + (" LIMIT 1" if CONTROL else "")
def fetchrow(c):
    began = time.time(); replies = c.talk(P(sql), B([0]), E("", 1), S)
    return [it for it in replies if it[0] in "DE"], time.time() - began
for it in c, direct: it.q("SET statement_timeout = '200ms'")
want, took = fetchrow(direct); assert want[0][0] == "D", want
got, end = [], time.time() + 10
while time.time() < end: got.append(fetchrow(c)[0]); time.sleep(.1)
wrong = [it for it in got if it != want]
verdict(len(wrong) > 3, f"{len(wrong)} of {len(got)} reads failed {wrong[:1]}, {sum(it != want for it in got[-10:])} of the last 10. PostgreSQL answers in {took * 1000:.0f} ms")
