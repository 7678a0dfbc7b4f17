"""Without pg_read_all_settings, cached reads pass a hidden library that audits every read of a table.

Needs: postgresql=17

What happens: PostgreSQL preloads a library with no settings, which logs each read of `salaries`. Without `pg_read_all_settings` the follower
cannot see it. PostgreSQL confirms the cache once for each role, and the library hears of no later read. Nor could it mask one key, or refuse a `WATCH`.
What should: what a hook could change is relayed (F13).
Cause: follow/src/sql/libraries.sql finds no row for `shared_preload_libraries`, and follow/src/sql/requirements.sql makes that only a note.
Fix: cache nothing without the grant. journal/bugs/ad29-a-cache-passed-a-refusal-of-its-owner.md says why that is not done.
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
            ereport(LOG, errmsg("audited"));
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

try: front = Front(pg)
except AssertionError as e:
    assert "pg_read_all_settings" in str(e), e
    verdict(False, "follow refuses a server whose libraries it cannot see")
app = front.session(); app.t("CREATE CACHE salary AS SELECT amount FROM salaries WHERE id = $1"); front.warm(app, READ, seconds=10)
clerk = front.session(user="clerk")
for _ in range(20): clerk.q(READ); time.sleep(.05)
audited = pg.log(10000).count("audited")
verdict(audited < 20, f"the library saw {audited} reads of 20")
