"""A batch of a write and `SHOW tributary.token` fails with 25001 if its Sync comes in a later packet.

What happens: the same bytes succeed in one packet. With the Sync 50 ms behind, the batch fails and its write is rolled back.
    In a pipeline of psycopg 3 on loopback, 140 of 200 such batches failed.
What should: a token may end a batch that has no BEGIN (crates/sql/README.md; E8), however TCP cuts it.
Cause: gateway/src/wire/protocol.rs, `execute`, asks `syncs_next` only of the bytes that have arrived.
Fix: wait for the next whole message before deciding, as for cl9.
"""
from f_support import *

c = Session(Cluster(1).sql(0), "tributary", "tributary"); c.q("CREATE TABLE votes (id int PRIMARY KEY)")
batch = P("INSERT INTO votes VALUES (1)") + B() + E() + P("SHOW tributary.token") + B() + E()
if os.environ.get("CONTROL") != "1": c.s.sendall(batch); time.sleep(.05); batch = b""
errors = [code for tag, code in c.talk(batch + S, readies=1) if tag == "E"]
verdict(bool(errors), f"errors: {errors}, stored: {c.q('SELECT id FROM votes')}")
