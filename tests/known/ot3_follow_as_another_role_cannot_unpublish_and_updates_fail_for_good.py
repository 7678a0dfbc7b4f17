"""Running `follow` again as a new role succeeds. The next migration of a key through a node then makes the app's UPDATEs fail for good, in PostgreSQL itself.

What happens: credentials are rotated by making a second role exactly as docs/follow.md says, and giving it to `follow`, which exits 0 and advises nothing about it. The publication
still belongs to the first role. Nothing can be taken out of it, so a migration that drops a primary key succeeds, and every later UPDATE gets 55000. `--exclude` says that
the table is excluded and leaves it published. No new table is ever copied, and `unfollow` leaves the publication, with advice whose first statement fails. Plain use.
What should (O22, F8, F14, F7): "Either command prints the statement that fixes whatever PostgreSQL lacks", and migrations through a node do no harm.
Cause: follow/src/sql/requirements.sql does not ask who owns an existing publication, and follower/start.rs `publish` adopts it. The migration goes on although unpublishing failed.
Fix: make that a fault, with `ALTER PUBLICATION … OWNER TO` as its remedy.
"""
from fo_support import *

pg = Postgres(); su, app = pg.conn("postgres"), pg.conn()
app.q("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')")
front = Front(pg); cached(front, "SELECT v FROM t WHERE id = 1")
su.q("CREATE ROLE second LOGIN REPLICATION IN ROLE app; GRANT CREATE ON DATABASE shop TO second; GRANT pg_read_all_settings TO second")
again = front.cli("follow", pg.url("tributary" if CONTROL else "second")); print("follow:", again.returncode, again.stdout.strip(), again.stderr.strip())
if again.returncode and "PUBLICATION" in again.stderr: verdict(False, "the role was refused, with a remedy")
assert again.returncode == 0
print("the migration:", front.session().t("ALTER TABLE t DROP CONSTRAINT t_pkey"))
works = until(lambda: app.q("UPDATE t SET v = 'b'") == [], 8, .5); print("an UPDATE straight in PostgreSQL:", app.t("UPDATE t SET v = 'b'"))
left = front.cli("unfollow"); published = su.q("SELECT tablename FROM pg_publication_tables"); print("unfollow:", left.returncode, left.stderr.strip()[:120])
verdict(not works or published, f"updates work: {works}; still published after unfollow: {published}")
