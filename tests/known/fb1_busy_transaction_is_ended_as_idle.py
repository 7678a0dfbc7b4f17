"""A transaction that reads caches without a pause is ended by `idle_in_transaction_session_timeout`.

What happens: with that setting at 800 ms, a client sends BEGIN and then a cached read every 20 ms, and at last a write. It gets FATAL 25P03. Before BEGIN was sent at once, this worked.
What should: the client is never idle for so long, so its transaction commits, as straight in PostgreSQL (F8).
Cause: gateway/src/relay/local/block.rs opens the transaction upstream, and PostgreSQL then hears nothing until the vetting is renewed, once a second. So any such timeout is up to a second
shorter than it was set, and one of a second or less ends a busy session. Vetting does not ask for the setting.
CONTROL=1 leaves the setting off.
"""
from po_support import *

rig = Rig(None, setup=["CREATE TABLE items (id int PRIMARY KEY, n int)", "INSERT INTO items VALUES (1, 5)"])
READ = "SELECT n FROM items WHERE id = 1"
def scenario(side):
    c = side.connect(); c.must(f"SET idle_in_transaction_session_timeout = {0 if CONTROL else 800}")
    if side.is_node: c.must("CREATE CACHE c AS SELECT n FROM items WHERE id = $1"); assert rig.keep(c, Q(READ))
    c.must("BEGIN"); end = time.time() + 3
    while time.time() < end:
        if (got := c.do(READ)) != ["5"]: return got
        time.sleep(.02)
    return c.do("UPDATE items SET n = 6") + c.do("COMMIT") + side.direct.must(READ)
rig.compare(scenario, "a transaction that reads every 20 ms")
