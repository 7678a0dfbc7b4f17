"""Five more migrations that the database's owner runs through a node fail with 55000, on tables that were published unasked. (automatic.md gives --exclude as a way out.)

What happens, and the cause of each, in gateway/src/relay/ and follow/src/sparing.rs:
    (1) above READ COMMITTED, beside an ANALYZE or a vacuum: the session is not asked, so a bare name is not `is_certain`, and give_way gives up after 20 ms;
    (2) a script that reads for 8 s first: end_sparing waits only for transactions that have an id, so the table is published again;
    (3) a batch that begins with ROLLBACK TO, which undoes the removal that local/sparing.rs has just run in the session;
    (4) a name that is put together by concat(): commands.rs (search) looks only for a following ||;
    (5) a body in E'…', as quote_literal and drivers write it: commands.rs (contents) does not undo its escapes.
What should: F14, F8. Migrations through a node succeed.
"""
from ke_support import *

pg = Postgres(); direct = pg.conn()
for t in "abcde": direct.q(f"CREATE TABLE {t} (id int PRIMARY KEY, n int); INSERT INTO {t} VALUES (1, 1)")
front = Front(pg); c = front.session(); results = {}
for t in "abcde": assert CONTROL or repeat(front, c, f"SELECT n FROM {t} WHERE id = 1")
direct.q("BEGIN; ANALYZE a"); threading.Timer(1, direct.q, ["COMMIT"]).start()
c.q("BEGIN ISOLATION LEVEL REPEATABLE READ"); results["beside ANALYZE"] = c.t("ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET n = 2"); c.q("ROLLBACK")
results["after a long read"] = c.t("SELECT FROM b WHERE pg_sleep(8) IS NULL; ALTER TABLE b SET UNLOGGED")
c.q("BEGIN; ALTER TABLE c ADD x int; SAVEPOINT s"); results["after ROLLBACK TO"] = c.t("ROLLBACK TO s; ALTER TABLE c SET UNLOGGED"); c.q("ROLLBACK")
results["concat"] = c.t("DO $$ BEGIN EXECUTE concat('ALTER TABLE d DROP CONSTRAINT d_', 'pkey'); UPDATE d SET n = 2; END $$")
results["escapes"] = c.t(r"DO E'BEGIN\nALTER TABLE e SET UNLOGGED;\nEND'")
verdict(any(results.values()), str({name: result and result[:11] for name, result in results.items()}))
