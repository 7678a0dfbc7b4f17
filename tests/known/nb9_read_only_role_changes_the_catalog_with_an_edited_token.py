"""Promise S2, E14: a role does no more than its level, and a forged token gets 22023.

What happens: a `read_only` role appends a made-up doubt about DDL to a token of its own. The token is taken, and the node has the sequencer commit a new
version of the catalog for it, about a hundred times a second from one connection. The definitions stay the same. But by the code, each version
makes every node bind all prepared statements again and drop its memos, and makes DDL that is under way start again.
What should: 22023, or at least no change of the catalog for a role that cannot run DDL.

Cause: gateway/src/session/set.rs, `merge_token`, takes any doubt whose bytes add up, from any role; `Doubt::settle` (doubt.rs) then calls `swap_catalog`.
"""
from hi_support import *

c = Spread(3, secure=True, init=("--shards", "3"))
c.conn(0).q("CREATE ROLE reader PASSWORD 'secret'"); time.sleep(2)
reader = c.conn(1, user="reader", password="secret"); own = reader.one("SHOW tributary.token").split(".")[0]
before = c.status()["epoch"]
for version in range(1, 101):
    doubt = f"_0_0_{version:x}"; doubt += f"_{sum(doubt.encode()) % 256:02x}"
    reader.t(f"SET tributary.token = '{own}{'' if CONTROL else doubt}'; SELECT 1")
made = c.status()["epoch"] - before; print(f"100 tokens made {made} epochs in an idle cluster")
verdict(made > 50, "a read_only role had the sequencer commit changes of the catalog")
