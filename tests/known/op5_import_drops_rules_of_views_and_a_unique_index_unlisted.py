"""`tributary import` exits 0 with an empty report, though it has left out a unique index that was in force, and what guards views and columns.

What happens: none of these is listed: a unique index that an interrupted CREATE INDEX CONCURRENTLY left not valid, but which still refuses duplicates; a view's
triggers, rules and CHECK OPTION; privileges on a view or on single columns. Those of tables are listed, so an empty report is taken to mean that there are none. Plain use.
What should (O18): "import lists all that it omits or changes".
Cause: import/src/source.rs `unportable` is a list of kinds, each joined to `tables`, and `definitions` filters on `indisvalid`. Whatever neither names is dropped silently.
Fix: start from all that depends on the schema (pg_depend, and the ACLs and reloptions of each relation and column), and list whatever was not taken.
"""
from op_support import *

TABLE = "CREATE TABLE users (id int PRIMARY KEY, email text, gone bool); INSERT INTO users VALUES (1, 'a@x.org', false);"
VIEW = TABLE + "CREATE VIEW active AS SELECT * FROM users WHERE NOT gone;"
ON = "users" if CONTROL else "active"
cases = [
    # The state in which a CREATE UNIQUE INDEX CONCURRENTLY is left if it is cancelled during its last wait.
    ("a unique index", TABLE + "CREATE UNIQUE INDEX one_email ON users (email);" + "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'one_email'::regclass" * (not CONTROL),
        "INSERT INTO users VALUES (2, 'a@x.org')", ["one_email"]),
    ("a rule", VIEW + f"CREATE RULE soft_delete AS ON DELETE TO {ON} DO INSTEAD UPDATE users SET gone = true WHERE id = old.id", None, ["soft_delete"]),
    ("a trigger", VIEW + f"CREATE TRIGGER on_change {'BEFORE' if CONTROL else 'INSTEAD OF'} UPDATE ON {ON} FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()", None, ["on_change"]),
    ("privileges on a view", VIEW + f"GRANT SELECT ON {ON} TO PUBLIC", None, ["privilege"]),
    ("privileges on a column", TABLE + f"GRANT SELECT {'' if CONTROL else '(id)'} ON users TO PUBLIC", None, ["privilege"]),
]
silent = judge_imports(cases)
verdict(silent, f"left out and not listed: {silent}")
