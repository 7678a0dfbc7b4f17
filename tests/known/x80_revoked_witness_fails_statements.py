"""When following, revoking `txid_current_if_assigned` straight in PostgreSQL fails a relayed read under `monotonic_reads = off`. It is minor: it ends by itself, and no answer is wrong.

What happens: the node adds a call of that function to each such read, until it is refused or the follower notices. The read that is refused gets 42501.
What should: a read that PostgreSQL would answer is answered.
Cause: gateway/src/relay/conversation/mod.rs, `call_witness`, runs in the client's own batch. Its error undoes whatever the read wrote, so it
cannot be hidden, and a guard does not help: PostgreSQL checks the right to every function in a statement before it runs any.
journal/bugs/x80-a-revoked-witness-fails-reads.md says what else was tried.
"""
from f_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE t (id int PRIMARY KEY)"); front, admin = Front(pg), pg.conn("postgres"); c = front.session(options="-ctributary.monotonic_reads=off")
c.q("CREATE CACHE c AS SELECT id FROM t WHERE id = $1"); assert front.warm(c, "SELECT id FROM t WHERE id = 1")
failed = 0
for _ in range(3):
    admin.q("REVOKE EXECUTE ON FUNCTION txid_current_if_assigned() FROM PUBLIC")
    failed += sum(isinstance(c.t("SELECT count(*) FROM pg_am"), str) for _ in range(50))
    admin.q("GRANT EXECUTE ON FUNCTION txid_current_if_assigned() TO PUBLIC"); front.warm(c, "SELECT id FROM t WHERE id = 1")
verdict(failed, f"{failed} of 150 reads failed")
