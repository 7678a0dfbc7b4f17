"""A simple query that has failed stays as the unnamed statement, and a later Bind runs it.

What happens: a client parses the unnamed statement, and then sends a simple query of a view that calls `add()`, which fails on a duplicate key. Once that key has gone, its Bind and Execute run `add()`, and
the write commits, as in re20.
What should: 26000, as in PostgreSQL (F8).
Cause: gateway/src/relay/conversation/mod.rs `translate` sends the query as the unnamed statement, and the Close behind it is skipped after an error.
CONTROL=1 lets the simple query succeed.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY)", "CREATE FUNCTION add() RETURNS int LANGUAGE sql AS 'INSERT INTO items VALUES (1) RETURNING id'",
                       "CREATE VIEW added AS SELECT add()"])
def scenario(side):
    c = side.connect()
    if side.is_node: c.must("CREATE CACHE c AS SELECT id FROM items WHERE id = $1")
    if not CONTROL: c.must("INSERT INTO items VALUES (1)")
    c.talk(P("SELECT random()"), S); first = c.do("SELECT * FROM added"); side.direct.must("DELETE FROM items")
    return first, c.talk(B(), E(), S), side.direct.must("SELECT id FROM items")
rig.compare(scenario, "a simple query, a Bind, and the rows")
