"""An owner's migration through a node fails if its role was renamed since it logged in, or has an accent and a client_encoding other than UTF-8. Both worked at 6b053e90.

What happens: the node asks once, at the login, for the role's oid and name, and later looks for a role with both. It finds none, so the table is not
    spared, and SET UNLOGGED fails with 55000.
What should: F14, migrations through a node succeed. To PostgreSQL it is still the owner's session.
Cause: follow/src/senders.rs, any_may compares the name too. gateway/src/relay/local/accounts.rs, identify reads it once, in the client's encoding.
Fix: for a live session go by the oid alone, or ask for the name's hash.
"""
from re_support import *

os.environ["TRIBUTARY_INCLUDE"] = "public.*"
pg = Postgres(); front = Front(pg); root, app, failures = pg.conn("postgres"), front.session(), {}
root.q('CREATE ROLE deploy LOGIN IN ROLE app; CREATE ROLE "josé" LOGIN IN ROLE app')
sessions = dict(renamed=front.session(user="deploy"), accented=front.session(user="josé", client_encoding="UTF8" if CONTROL else "LATIN1"))
if not CONTROL: root.q("ALTER ROLE deploy RENAME TO deployer")
for name in sessions: app.q(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 0)")
for name, session in sessions.items():
    assert use(front, app, f"SELECT n FROM {name} WHERE id = 1", 30) and published(pg, name)
    if answer := session.t(f"ALTER TABLE {name} SET UNLOGGED"): failures[name] = answer
verdict(failures, f"{len(failures)} of 2 migrations failed {failures}")
