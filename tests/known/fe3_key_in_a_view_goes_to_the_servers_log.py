"""The encryption key in a view's definition, and a secret in a policy, are still written to PostgreSQL's log.

What happens: a study takes the literals out of the query's text, but PostgreSQL logs the rewritten tree, which has every constant of the views and
    policies that the query goes through, as a list of byte values. Searching the log for the key finds nothing, but chr() of those numbers gives it.
    PostgreSQL alone logs none of it.
What should: F8, F11. No value reaches PostgreSQL's log through a node.
Cause: gateway/src/relay/local/kept/study.rs, SHOW_TREES (debug_print_rewritten). relay/literals.rs sees only the client's text.
Fix: have the guide run ALTER ROLE or GRANT SET so that a study can raise log_min_messages, or study no view or policy that has a string in it.
"""
from ke_support import *

os.environ["TRIBUTARY_INCLUDE"] = "public.*"
pg = Postgres(); pg.conn("postgres").q("CREATE EXTENSION pgcrypto"); direct = pg.conn()
direct.q("""CREATE TABLE cards (id int PRIMARY KEY, card bytea); INSERT INTO cards VALUES (1, pgp_sym_encrypt('4111', 'the-master-key'));
    CREATE VIEW plain AS SELECT id, pgp_sym_decrypt(card, 'the-master-key') AS card FROM cards;
    CREATE TABLE notes (id int PRIMARY KEY, seal bytea); ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY sealed ON notes USING (seal = hmac(id::text, 'the-signing-key', 'sha256'))""")
front = Front(pg); c = direct if CONTROL else front.session()
for _ in range(40):
    assert c.one("SELECT card FROM plain WHERE id = 1") == "4111"
    c.q("SELECT id FROM notes WHERE id = 1"); time.sleep(.05)
constants = [bytes(int(n) % 256 for n in it.split()) for it in re.findall(r":constvalue\s+\d+\s+\[([-\d\s]+)\]", whole_log(pg))]
found = [key for key in (b"the-master-key", b"the-signing-key") if any(key in it for it in constants)]
verdict(found, f"PostgreSQL's log has {found}")
