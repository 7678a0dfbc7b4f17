"""A COPY that begins a batch commits by itself if the batch's next message is a moment late, so half of a failed batch is stored.

What happens: on own tables, a client sends a COPY and an INSERT before one Sync. The INSERT fails, or the client's link does. If all came in one
    packet, nothing is stored, as on PostgreSQL. If the bytes after CopyDone come 50 ms later, the COPY's rows stay. The protocol allows such a
    batch, but most drivers send Sync right after CopyDone.
What should: a batch up to Sync is all or nothing (T1).
Cause: gateway/src/wire/protocol.rs, `copy`, takes the COPY for the last statement when `later.is_empty() && began_it`, and commits.
Fix: hold the COPY's tag until the next message shows whether a Sync follows, as is done for deferred writes.
"""
from f_support import *

CONTROL = os.environ.get("CONTROL") == "1"
def play(c):
    c.q("CREATE TABLE entries (id int PRIMARY KEY, amount int CHECK (amount < 100))")
    debit = P("COPY entries FROM STDIN") + B() + E() + msg(b"d", b"1\t-100\n") + msg(b"c")
    credit = P("INSERT INTO entries VALUES (2, 100)") + B() + E()
    if CONTROL: credit = debit + credit
    else: c.s.sendall(debit); time.sleep(.05)
    assert ("E", "23514") in c.talk(credit, S)
    return c.q("SELECT * FROM entries")
theirs, ours = play(Postgres().conn()), play(Session(Cluster(1).sql(0), "tributary", "tributary"))
verdict(ours != theirs, f"the failed batch left {ours}, and on PostgreSQL {theirs}")
