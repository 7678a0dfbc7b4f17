"""A `set_config` that is bound and never executed takes effect, so a policy shows another tenant's rows than PostgreSQL would.

What happens: in a transaction of tenant 1, a client binds `SELECT set_config('app.tenant', '2', true)`, and closes the portal without running it.
    Its next query shows tenant 2's rows. The protocol allows this, but few drivers do it.
What should: PostgreSQL's answer (F8, F15).
Cause: gateway/src/relay/local/kept/mod.rs, `hit_or_fill`, calls `assign` at `Bind`.
Fix: assign at `Execute`, or relay `set_config`.
"""
from ke_support import *

pg = Postgres(); direct = pg.conn()
direct.q("""CREATE TABLE notes (tenant text PRIMARY KEY); INSERT INTO notes VALUES ('1'), ('2');
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = current_setting('app.tenant'))""")
front = Front(pg); c = front.session(); choose = P("SELECT set_config('app.tenant', $1, true)")
def play(c, last):
    c.q("BEGIN"); c.talk(choose, B([1]), E(), S); c.talk(choose, B([2]), last, S)
    rows = c.q("SELECT tenant FROM notes"); c.q("COMMIT"); return rows
c.q("SET app.tenant = 1"); assert repeat(front, c, "SELECT tenant FROM notes")
for _ in range(60): assert play(c, E()) == [("2",)]; time.sleep(.05)
got, want = (play(it, E() if CONTROL else C("P")) for it in (c, direct))
verdict(got != want, f"the node shows {got}, and PostgreSQL {want}")
