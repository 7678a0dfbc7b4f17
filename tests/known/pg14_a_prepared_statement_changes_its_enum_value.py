"""After an enum's label is renamed and its name is used again, a statement that was prepared earlier gets other rows from a cache, and from a kept result, than PostgreSQL gives it.

What happens: PostgreSQL keeps the value that the literal had at the Parse, since renaming a label outdates no plan. The node reads the literal anew. So on one connection
    a prepared SELECT and a prepared UPDATE with the same condition mean different rows.
What should: F1, F6, F8.
Cause: gateway/src/relay/local/messages.rs (action_of) and local/kept/study.rs (agree_on) compare only parameters and columns. `predates_settings` covers literals of dates, but not of enums.
Fix: relay a named statement that has a literal of an enum, if labels have changed since its Parse.
"""
from ke_support import *

pg = Postgres(); direct = pg.conn(); tables = ["t", "s.t"]; direct.q("CREATE SCHEMA s; CREATE TYPE plan AS ENUM ('pro')")
for t in tables: direct.q(f"CREATE TABLE {t} (id int PRIMARY KEY, v plan); INSERT INTO {t} VALUES (1, 'pro')")
front = Front(pg); c = front.session(); c.q("CREATE CACHE c AS SELECT id FROM t WHERE id = $1 AND v = 'pro'")
for it in c, direct: it.talk(*[P(f"SELECT id FROM {t} WHERE id = $1 AND v = 'pro'", t) for t in tables], S)
def answers():
    for _ in range(40): both = [[it.talk(B([1], t), E(), S)[-2][1] for t in tables] for it in (c, direct)]; time.sleep(.07)
    return both
answers(); front.session().q("ALTER TYPE plan RENAME VALUE 'pro' TO 'legacy'; ALTER TYPE plan ADD VALUE " + ("'plus'" if CONTROL else "'pro'"))
ours, theirs = answers()
verdict(ours != theirs, f"the cache and the kept result give {ours}, and PostgreSQL {theirs}")
