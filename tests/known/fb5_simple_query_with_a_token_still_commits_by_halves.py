"""A simple query with a statement of Tributary's can still fail and keep writes that PostgreSQL would not, or fail where PostgreSQL does not.

What happens: `SET tributary.token = …; CALL p()`, where `p` commits and then fails, keeps its first write. A text with a syntax error after a COMMIT keeps all that came before, where PostgreSQL runs none
of it. `SET tributary.token = …; LOCK log` gets 25P01.
What should: such a query is one transaction, or is refused before any of it runs (T1, F8).
Cause: gateway/src/relay/script.rs `next` puts no BEGIN before the last piece, even if that is one statement, which then runs at the top level. And each piece is parsed only when its turn comes.
CONTROL=1 sets `application_name` in place of the token.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE log (n int)", "CREATE PROCEDURE p() LANGUAGE plpgsql AS $$BEGIN INSERT INTO log VALUES (1); COMMIT; PERFORM 1/0; END$$"])
own = "SET application_name = a" if CONTROL else f"SET tributary.token = '{rig.node.connect().must('SHOW tributary.token')[0]}'"
def scenario(side):
    c, out = side.connect(), []
    for text in [f"{own}; CALL p()", f"BEGIN; INSERT INTO log VALUES (1); COMMIT; {own}; SELEC 1", f"{own}; LOCK log"]:
        c.must("DELETE FROM log"); out.append((c.do(text), side.direct.must("SELECT n FROM log")))
    return out
rig.compare(scenario, "the answers to three queries, and what each left")
