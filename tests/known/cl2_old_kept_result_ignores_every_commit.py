"""A kept result that has lasted for 2^31 transactions ignores every later commit, the session's own too.

Needs: postgresql=17
What happens: a result that is read often and whose row seldom changes, such as "is this key still valid", stays kept while the server spends 2^31
    transaction ids, in any of its databases. That is 2.5 days at 10,000 writes a second, and an hour at 600,000. The row is then updated
    through the node, and the node goes on giving the old answer, for the next 2^31 transactions. There is no fault.
    To save days, the script moves PostgreSQL's counter forward as its own test module `xid_wraparound` does, and vacuums as autovacuum would. That
    takes `cc` and the server's headers. It revokes TEMPORARY, or fo1 would stop the server first. The control moves the counter 1.6 billion.
What should: own writes show, and any write within a second (F2, F4, F15).
Cause: kept/src/store.rs, `hear`, ends a result only if its fill's snapshot `lacks` the commit, however old that is. upstream/src/position.rs,
    `Snapshot::shows`, compares ids modulo 2^32, so a commit over 2^31 later counts as earlier.
Fix: drop a result's snapshot once the stream has passed it, or widen each id of the stream to 64 bits.
"""
from ke_support import *

SKIP = r"""
#include "postgres.h"
#include "fmgr.h"
#include "access/transam.h"
#include "storage/lwlock.h"
#if PG_VERSION_NUM < 170000
#define TransamVariables ShmemVariableCache
#endif
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(skip_to);
/* The id must be the first of a page of pg_xact and pg_subtrans, which PostgreSQL then makes. */
Datum skip_to(PG_FUNCTION_ARGS) {
    LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
    TransamVariables->nextXid.value = PG_GETARG_INT64(0);
    LWLockRelease(XidGenLock);
    PG_RETURN_VOID();
}"""
pg = Postgres(settings=["fsync=off"]); root, direct = pg.conn("postgres", "postgres"), pg.conn()
headers = subprocess.check_output([pg.bindir + "/pg_config", "--includedir-server"], text=True).strip()
subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-o", pg.dir + "/skip.so", "-xc", "-"], input=SKIP, text=True, check=True)
root.q(f"CREATE FUNCTION skip_to(int8) RETURNS void LANGUAGE c AS '{pg.dir}/skip.so'")
root.q("REVOKE TEMPORARY ON DATABASE shop FROM PUBLIC, app; ALTER DATABASE template0 ALLOW_CONNECTIONS true")
direct.q("CREATE SCHEMA auth; CREATE TABLE auth.keys (id int PRIMARY KEY, state text); INSERT INTO auth.keys VALUES (1, 'valid')")
front = Front(pg); c = front.session(); sql = "SELECT state FROM auth.keys WHERE id = 1"
assert repeat(front, c, sql); time.sleep(1); assert repeat(front, c, sql)

databases = [pg.conn("postgres", name) for name, in root.q("SELECT datname FROM pg_database")]
def is_frozen():
    root.q("SELECT txid_current()"); root.q("CHECKPOINT"); c.q(sql)
    for it in databases: it.q("VACUUM FREEZE")
    return int(root.one("SELECT max(age(datfrozenxid)) FROM pg_database")) < 100_000
for step in 1, 2:
    root.q(f"SELECT skip_to({step * (750 if CONTROL else 1100) << 20})"); assert until(is_frozen, 90, .5)
print("transactions so far:", root.one("SELECT txid_current()"), " answered by the node:", repeat(front, c, sql))

c.q("UPDATE auth.keys SET state = 'revoked' WHERE id = 1"); time.sleep(3)
later = front.session(); repeat(front, later, sql, 3)
got, new, want = c.q(sql), later.q(sql), direct.q(sql)
verdict(want != got or want != new, f"3 s after its own update the session gets {got}, a new one {new}, and PostgreSQL gives {want}")
