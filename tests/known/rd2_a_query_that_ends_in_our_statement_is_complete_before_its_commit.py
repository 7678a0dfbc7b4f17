"""A simple query that has a write and ends in a statement of Tributary's shows its last CommandComplete before its commit.

What happens: one packet, no pause, no Flush. (a) INSERT; CREATE CACHE. (b) INSERT; SHOW tributary.token.
    Every completion arrives while the commit waits. The commit then fails, and neither row nor cache exists.
What should: as in PostgreSQL with CREATE VIEW or SHOW TimeZone in that place, which is the control (F8, T1).
Cause: the node wraps these in its own BEGIN and COMMIT (script.rs). gateway/src/relay/local/messages.rs, `execute`, writes straight to `out`, past `Completion`.
"""
from rd_support import *

pg, front, admin = setup(); I = "INSERT INTO load VALUES (13)"; shown = []
def cases(kind, setting):
    make = f"CREATE {kind} more AS SELECT id FROM items WHERE v = 'a'"
    return dict(a=Q(f"{I}; {make}"), b=Q(f"{I}; SHOW {setting}"))
plain = cases("VIEW", "TimeZone")
for name, batch in (plain if CONTROL else cases("CACHE", "tributary.token")).items():
    direct, relayed = held(admin, pg.conn(), [plain[name]]), held(admin, front.session(), [batch])
    print(name, "PostgreSQL:", direct, "node:", relayed); assert "C(" not in direct[0] and "23514" in relayed[1]
    shown += [name] * (relayed[0].count("C(") == 2)
assert pg.conn().one("SELECT count(*) FROM load") == "0"
verdict(bool(shown), f"both completions came before a commit that failed, in cases {shown}")
