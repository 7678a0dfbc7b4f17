"""Promise S3: "A role that is dropped or lowered loses its connections" (docs/security.md).

What happens: a program has locked a row, a table and an advisory lock, and hangs. An administrator drops its role, which is the only way that SQL has
to end another's session. The connections stay, and so do all their locks, for as long as the program sends nothing. Everybody else's writes go on waiting.
What should: the sessions end when DROP ROLE returns, and their locks with them. In the control the program sends one more statement, which does end them.

Cause: gateway/src/wire/mod.rs, `converse`, checks the login only when a message comes. Its wait for one has to end at a change of the role too.
"""
from hi_support import *

c = Cluster(1, secure=True); admin = c.conn(0)
admin.q("CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int); INSERT INTO a VALUES (1, 0)")
admin.q("CREATE ROLE app PASSWORD 'secret' IN ROLE read_write")
CASES = {"BEGIN; UPDATE a SET n = 1 WHERE id = 1": "UPDATE a SET n = 2 WHERE id = 1", "BEGIN; LOCK TABLE b": "INSERT INTO b VALUES (1)",
         "SELECT pg_advisory_lock(1)": "SELECT pg_advisory_lock(1)"}
holders = [c.conn(0, user="app", password="secret") for _ in CASES]
for holder, sql in zip(holders, CASES): holder.q(sql)
admin.q("DROP ROLE app")
if CONTROL: print([holder.t("SELECT 1") for holder in holders])
time.sleep(8); admin.q("SET lock_timeout = '1s'")
answers = {sql: admin.t(sql) for sql in CASES.values()}
for sql, answer in answers.items(): print(f"8 s after DROP ROLE, {sql}: {answer}")
held = [sql for sql, answer in answers.items() if "55P03" in str(answer)]
verdict(held, f"a dropped role's sessions still hold {len(held)} of 3 locks")
