"""A migration through a node fails if its DO block holds the statement, or the table's name, in a variable. These worked at 6b053e90.

What happens: the app reads a table, which gets published. Its owner then sends, through the node, one of PL/pgSQL's two usual forms of dynamic DDL:
    `sql := 'ALTER TABLE ...'; EXECUTE sql`, or `FOREACH t IN ARRAY ARRAY['posts'] LOOP EXECUTE format('ALTER TABLE %I ...', t)`.
    The table is not spared, so SET UNLOGGED fails with 55000, and so does the UPDATE between dropping a key and adding the next.
What should: F14, migrations through a node succeed.
Cause: gateway/src/relay/commands.rs, put_words: in a routine's body a string counts only after the word EXECUTE in its own statement.
Fix: in a body that has EXECUTE anywhere, count all its strings.
"""
from re_support import *

os.environ["TRIBUTARY_INCLUDE"] = "public.*"
CASES = {
    "a": "DO $$ DECLARE sql text; BEGIN sql := 'ALTER TABLE a SET UNLOGGED'; EXECUTE sql; END $$",
    "b": "DO $$ DECLARE t text; BEGIN FOREACH t IN ARRAY ARRAY['b'] LOOP EXECUTE format('ALTER TABLE %I SET UNLOGGED', t); END LOOP; END $$",
    "c": """DO $$ DECLARE sql text := 'ALTER TABLE c DROP CONSTRAINT c_pkey';
            BEGIN EXECUTE sql; UPDATE c SET n = id; ALTER TABLE c ADD PRIMARY KEY (n); END $$""",
}
pg = Postgres(); front = Front(pg); app = front.session(); failures = {}
for name in CASES: app.q(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 0)")
for name, migration in CASES.items():
    assert use(front, app, f"SELECT n FROM {name} WHERE id = 1", 30) and published(pg, name)
    answer = app.t(f"DO $$ BEGIN EXECUTE 'ALTER TABLE {name} SET UNLOGGED'; END $$" if CONTROL else migration)
    if isinstance(answer, str): failures[name] = answer
verdict(failures, f"{len(failures)} of {len(CASES)} migrations failed {failures}")
