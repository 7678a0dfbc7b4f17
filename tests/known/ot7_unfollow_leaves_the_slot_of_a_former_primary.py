"""`unfollow` after a switchover says that "the slot and the publication are gone", and leaves a slot on the former primary, which then keeps its log.

What happens: the URL names both hosts. The primary is stopped for maintenance, and the standby is promoted and followed. `unfollow` exits 0. The former primary comes back as a
standby, with Tributary's slot, of which nobody has been told. It keeps the log up to `max_slot_wal_keep_size`, or without end after `--unlimited-slot`. One ordinary fault.
What should (F7): `unfollow` leaves nothing. "A slot that is left behind has a name that the operator has been told."
Cause: follow/src/admin.rs `stop` tidies only the current server. `failover::tidy_standbys`, which would drop the slot, ends with the following.
Fix: try every host of the URL, and print the statement for each that does not answer.
"""
from fo_support import *

old = Postgres(); old.conn().q("CREATE TABLE t (id int PRIMARY KEY)"); new = standby_of(old); front = Front(old, url=url_of(old, new))
slots = lambda pg: pg.conn("postgres").q("SELECT slot_name FROM pg_replication_slots")
(name,), = slots(old); old.stop(); assert new.conn("postgres").one("SELECT pg_promote()") == "t"
assert front.cli("follow", url_of(old, new)).returncode == 0
assert until(lambda: slots(new), 30, .5), "the new primary was not followed"; time.sleep(1)
def come_back():
    subprocess.run(["touch", old.data + "/standby.signal"], check=True, cwd="/", **old.who); old.start(more=[f"primary_conninfo=host=127.0.0.1 port={new.port} user=postgres"])
    return until(lambda: not slots(old), 13, .5)
if CONTROL: come_back()
left = front.cli("unfollow"); said = left.stdout + left.stderr; print("unfollow:", left.returncode, said.strip())
if not CONTROL: come_back()
verdict(slots(old) and name not in said, f"the former primary has the slots {slots(old)}")
