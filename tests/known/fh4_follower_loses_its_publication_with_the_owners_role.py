"""Once the database gets another owner by REASSIGN OWNED, or Tributary's role leaves the owner's (HOW=revoke), no table can be unpublished.

What happens: the follower has given its publication to the database's owner, so it loses that too. A table that then loses its key stays published,
    and the app's UPDATEs fail with 55000 until the publication's new owner sends one through a node. `unfollow` cannot drop the publication either.
What should: F8; F7, `unfollow` leaves nothing; docs/automatic.md, "A table that loses its key unseen is unpublished within a second".
Cause: follow/src/follower/start.rs `publish` (ALTER PUBLICATION ... OWNER TO). Unpublishing needs only the publication's ownership.
"""
from ke_support import *

pg = Postgres(); admin = pg.conn("postgres"); owner = "app"
pg.conn().q("CREATE TABLE posts (id int PRIMARY KEY, title text); INSERT INTO posts VALUES (1, 'a')")
front = Front(pg); assert repeat(front, front.session(), "SELECT title FROM posts WHERE id = 1", 30)
if os.environ.get("HOW") == "revoke": admin.q("REVOKE app FROM tributary")
elif not CONTROL: admin.q("CREATE ROLE heir LOGIN; REASSIGN OWNED BY app TO heir"); owner = "heir"
c = pg.conn(owner); c.q("ALTER TABLE posts DROP CONSTRAINT posts_pkey")
until(lambda: c.q("UPDATE posts SET title = 'b'") == [], 8)
before = c.t("UPDATE posts SET title = 'b'")
r = front.cli("unfollow", timeout=60); print("unfollow:", r.returncode, r.stdout, r.stderr)
left = admin.q("SELECT 'publication' FROM pg_publication UNION ALL SELECT 'slot' FROM pg_replication_slots")
verdict(failed(before) or left, f"the UPDATE gives {before}; unfollow leaves {left}")
