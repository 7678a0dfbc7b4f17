"""A transaction that sends a query every 0.1 s is ended by an `idle_in_transaction_session_timeout` of 1 s, once its reads are cached.

What happens: a transaction has one query relayed, and goes on with cached reads. PostgreSQL hears nothing for a second, and ends the session.
    With a longer timeout, a session is ended up to a second early. crates/follow/README.md says that "at most one cached read a second counts", but
    the manual does not.
What should: whatever works on PostgreSQL works (F8).
Cause: gateway/src/relay/local/readiness.rs, `note_lapse`: PostgreSQL is spoken to only once the vetting is a second old, whatever the idle timeouts.
Fix: read both timeouts in the vetting. Under a short one, relay, or renew it well before.
"""
from ke_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE posts (id int PRIMARY KEY, title text); INSERT INTO posts VALUES (1, 'a')")
front = Front(pg); c = front.session(); sql = "SELECT title FROM posts WHERE id = 1"
c.q("CREATE CACHE title AS SELECT title FROM posts WHERE id = $1"); assert front.warm(c, sql); time.sleep(1)
if CONTROL: c = pg.conn()
c.q("SET idle_in_transaction_session_timeout = '1s'"); c.q("BEGIN"); c.q("SELECT random() FROM posts")
for n in range(40):
    time.sleep(.1); got = c.t(sql)
    if failed(got): break
verdict(failed(got), f"read {n + 1}, 0.1 s after the one before it, got {got}")
