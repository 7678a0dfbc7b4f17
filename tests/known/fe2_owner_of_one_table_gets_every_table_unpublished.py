"""A login that owns one table of its own gets everybody's tables unpublished and copied again, as often as it likes.

What happens: `guest` has a schema of its own, and no right to `posts`. It reads its own table until that is published. Then it locks it,
    sends ALTER TABLE ... SET UNLOGGED, and rolls back. The node cannot spare a locked table, so it drops the whole publication with Tributary's rights.
    `posts` leaves the publication, and its cache, which its owner made by hand, stops answering until it has been copied again.
What should: F5 and S2, no login gets a table unpublished or copied without the right to it. sparing.rs: "a table that a cache made by hand needs is
    left alone, and so is one that the sender may not alter". re2's report names this path.
Cause: follow/src/sparing.rs, give_way calls drop_publication without asking whether the sender owns the publication's other tables.
Fix: drop it only for a sender who owns all that is in it, or keep a publication for each owner.
"""
from re_support import *

os.environ["TRIBUTARY_INCLUDE"] = "public.*,guest.*"
pg = Postgres(); root = pg.conn("postgres")
root.q("CREATE ROLE guest LOGIN; CREATE SCHEMA AUTHORIZATION guest; GRANT guest, pg_read_all_settings TO tributary")
front = Front(pg); app, guest = front.session(), front.session(user="guest")
app.q("CREATE TABLE posts (id int PRIMARY KEY, title text); INSERT INTO posts VALUES (1, 'first')")
app.q("CREATE CACHE post AS SELECT title FROM posts WHERE id = $1")
READ, PLACE = "SELECT title FROM posts WHERE id = 1", "SELECT coalesce(max(oid::int8), 0) FROM pg_publication_rel WHERE prrelid = 'posts'::regclass"
assert use(front, app, READ, 30) and "42501" in guest.t(READ)
guest.q("CREATE TABLE guest.mine (id int PRIMARY KEY)")
assert until(lambda: guest.q("SELECT count(*) FROM guest.mine") and published(pg, "guest.mine"), 30)
before = root.one(PLACE)
for sql in ["BEGIN", "SELECT 1" if CONTROL else "LOCK guest.mine", "ALTER TABLE guest.mine SET UNLOGGED", "ROLLBACK"]: print(sql, "->", guest.t(sql))
missed = 0
for _ in range(60): hits = front.hits(); app.q(READ); missed += front.hits() == hits; time.sleep(.05)
after = root.one(PLACE)
verdict(before != after, f"the row of posts in the publication was {before}, and is {after}; {missed} of its next 60 reads were relayed")
