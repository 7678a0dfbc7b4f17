"""A session that has lost its advisory lock still runs a statement of over 64 KiB that was on its way, and its DROP TABLE takes the next holder's rows.

What happens: a worker holds `pg_advisory_lock(1)`, and its node is paused while it sends a long statement. A second worker gets the lock and writes.
    The node wakes, and drops the table. A small statement is not run, and a long write of rows gets 40001. It takes DDL of an unusual size.
What should: a loser never commits; an advisory holder is ended first (T11).
Cause: gateway/src/wire/mod.rs, `receive_large`, handles its message without `converse`'s check of `has_lost_advisory`, and a lone DROP never asks.
Fix: check in `Protocol::handle`, and again before the catalog is swapped.
"""
from lib import *

CONTROL = os.environ.get("CONTROL") == "1"
cluster = Cluster(3, init=("--shards", "1")); first, second = cluster.conn(2), cluster.conn(0)
second.q("CREATE TABLE reports (id int PRIMARY KEY, author text, body text)"); second.q("INSERT INTO reports VALUES (1, 'nobody', '')")
first.q("SELECT pg_advisory_lock(1)"); assert second.one("SELECT pg_try_advisory_lock(1)") == "f"
text = b"DROP TABLE reports -- " + b"x" * (100 if CONTROL else 100_000) + b"\0"
first.s.sendall(b"Q" + struct.pack("!I", len(text) + 4) + text[:50]); time.sleep(.1)
cluster.p[2].send_signal(signal.SIGSTOP); end = time.time() + 20
while second.t("SELECT pg_try_advisory_lock(1)") != [("t",)]: assert time.time() < end; time.sleep(.1)
second.q("UPDATE reports SET author = 'second' WHERE id = 1")
first.s.sendall(text[50:]); time.sleep(.2); cluster.p[2].send_signal(signal.SIGCONT)
try: told = first.results()
except (Err, OSError) as error: told = repr(error)
time.sleep(1); got = second.t("SELECT author FROM reports")
assert second.one("SELECT pg_advisory_unlock(1)") == "t"
verdict("42P01" in got, f"the worker that had lost the lock was told {told}, and the one that holds it reads {got}")
