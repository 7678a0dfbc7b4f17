"""When following, `SHOW UNCACHED QUERIES` shows the database's owner the literals of a superuser's queries.

A role should see only its own. Breaks: docs/follow.md, that a role sees no more than PostgreSQL allows.
"""
from f_support import *

pg = Postgres(); front = Front(pg)
root, owner = front.session(user="postgres"), front.session()
root.q("CREATE TABLE secrets (id int PRIMARY KEY, word text); GRANT SELECT ON secrets TO tributary")
for _ in range(50):
    root.q("SELECT id FROM secrets WHERE word = 'swordfish'")
    root.q("SELECT word || 'swordfish' FROM secrets WHERE id = 1 AND word LIKE 'swordfish%'")
shown = owner.t("SHOW UNCACHED QUERIES")
verdict("swordfish" in str(shown), f"the owner is shown {shown}"[:300])
