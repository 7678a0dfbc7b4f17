"""Promise C1, Q1: on a healthy cluster, lone DDL starts over if another got there first.

What happens: sessions race to make and drop one table. `DROP TABLE IF EXISTS`, outside any transaction, gets 40001 "concurrent change of the catalog".
It never did before it became a migration, and does not in PostgreSQL. The changelog promises 40001 only while a shard is lost.
What should: it succeeds.
Cause: gateway/src/session/mod.rs, `define`, commits the implicit block once, and does not run the statement again if it is `overtaken`.
"""
from co_support import *

c = Cluster(3)
def race(n):
    conn, name, end, errors = c.conn(n % 3), f"t{n if CONTROL else 0}", time.time() + 5, []
    while time.time() < end:
        conn.t(f"CREATE TABLE IF NOT EXISTS {name} (id int)")
        if not succeeded(told := conn.t(f"DROP TABLE IF EXISTS {name}")): errors.append(told)
    return errors
errors = sum((job.result() for job in [Job(lambda n=n: race(n)) for n in range(4)]), [])
verdict(errors, f"{len(errors)} lone drops were refused: {errors[:1]}")
