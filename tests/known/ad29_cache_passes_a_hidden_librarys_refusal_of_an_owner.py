"""Without pg_read_all_settings, a cache passes a hidden library that refuses the role that owns the table.

Needs: postgresql=17

What happens: PostgreSQL preloads a library with no settings, which refuses `clerk` any read of `salaries`, as an auditing or masking hook does. Without
`pg_read_all_settings` the follower cannot see it, and takes "cannot see" for "none". Through a node, `clerk` gets the rows.
What should: a role sees no more than PostgreSQL allows (F5), and what a hook could change is relayed (F13). crates/follow/README.md admits the gap.
Cause: follow/src/sql/libraries.sql finds no row for `shared_preload_libraries`, and follow/src/sql/requirements.sql makes that only a note.
Fix: cache nothing, or refuse to follow, while the role cannot read those settings, unless a superuser has vouched for the server.
"""
from f_support import *
from ad_support import CONTROL

HOOK = r'''
#include "postgres.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "executor/executor.h"
#include "utils/lsyscache.h"
PG_MODULE_MAGIC;
static void start(QueryDesc *query, int flags) {
    ListCell *cell;
    foreach(cell, query->plannedstmt->rtable) {
        RangeTblEntry *entry = lfirst(cell);
        if (entry->rtekind == RTE_RELATION && !strcmp(get_rel_name(entry->relid), "salaries") && !strcmp(GetUserNameFromId(GetUserId(), false), "clerk"))
            ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("the policy forbids salaries"));
    }
    standard_ExecutorStart(query, flags);
}
void _PG_init(void) { ExecutorStart_hook = start; }
'''
pg = Postgres(); library = pg.dir + "/policy.so"
headers = subprocess.check_output([pg.bindir + "/pg_config", "--includedir-server"], text=True).strip()
subprocess.run(["cc", "-shared", "-fPIC", "-I", headers, "-I", headers + "/..", "-o", library, "-x", "c", "-"], input=HOOK, text=True, check=True)
pg.stop(); pg.start(more=["shared_preload_libraries=" + library])
root = pg.conn("postgres"); root.q("CREATE ROLE clerk LOGIN ROLE app")
if CONTROL: root.q("GRANT pg_read_all_settings TO tributary")
pg.conn().q("CREATE TABLE salaries (id int PRIMARY KEY, amount int); INSERT INTO salaries VALUES (1, 250000); GRANT SELECT ON salaries TO PUBLIC")
root.q("ALTER TABLE salaries OWNER TO clerk")
READ = "SELECT amount FROM salaries WHERE id = 1"
direct = pg.conn("clerk").t(READ); assert "42501" in direct, direct

try: front = Front(pg)
except AssertionError as e:
    assert "pg_read_all_settings" in str(e), e
    verdict(False, "follow refuses a server whose libraries it cannot see")
app = front.session(); app.t("CREATE CACHE salary AS SELECT amount FROM salaries WHERE id = $1"); front.warm(app, READ, seconds=10)
clerk = front.session(user="clerk")
leaks = [answer for _ in range(20) if isinstance(answer := clerk.t(READ), list) or time.sleep(.05)]
verdict(leaks, f"PostgreSQL gives clerk {direct}; a node gave rows {len(leaks)} times of 20 {leaks[:1]}")
