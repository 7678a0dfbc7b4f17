"""Where pg_logical_emit_message is revoked from PUBLIC, `follow` succeeds, and the follower then drops and makes its slot three times a second, without end.

What happens: nothing is ever streamed, and `status` says "permission denied for function". Before the flush used that function, such a server got one slot
and a running stream, though copies failed already. Neither the requirements nor the guide name this right.
What should: `follow` fails with all that keeps a server from being followed, or following works (F7, F8).
Cause: follower/flush.rs `FLUSH`, in start.rs `skip_doubtful_start`. sql/requirements.sql does not ask for the right.
Fix: ask for it there, with the GRANT as the remedy, and before a slot is made.
"""
from fo_support import *

pg = Postgres(); pg.conn().q("CREATE TABLE orders (id int PRIMARY KEY)"); su = pg.conn("postgres")
for (function,) in [] if CONTROL else su.q("SELECT oid::regprocedure FROM pg_proc WHERE proname = 'pg_logical_emit_message'"):
    su.q(f"REVOKE EXECUTE ON FUNCTION {function} FROM PUBLIC")
try: front = Front(pg)
except AssertionError as refusal:
    if "pg_logical_emit_message" not in str(refusal): raise
    verdict(False, "follow refused the server")
READ = "SELECT id FROM orders"
print(front.session(timeout=8).t("CREATE CACHE c AS " + READ))
served = front.warm(front.session(), READ, seconds=8)
print(front.cli("status").stdout, "slots made:", front.log(0, 100000).count("making a new slot"))
verdict(not served, "follow succeeded, but nothing is ever followed")
