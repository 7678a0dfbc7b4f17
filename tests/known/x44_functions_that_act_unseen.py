"""When following, the relay misses two things that a function of the database's own can do. Needs PostgreSQL 15.

What happens: a write that is made while a statement is only parsed or planned is acknowledged before the caches have it. And if a function
frees a prepared statement, a cache goes on answering for it.
What should: the reply is held, and PostgreSQL says that there is no such statement.
Cause: gateway/src/relay/conversation.rs asks whether a batch wrote only if it runs a query, and knows of a freed statement only from its words.
journal/bugs/x44-functions-that-act-unseen.md says what a fix would cost.
"""
from f_support import *

READ = "SELECT n FROM t WHERE id = 1"
pg = Postgres(); pg.conn().q("""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
    CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 RETURNING n'; CREATE DOMAIN d AS int CHECK (bump() > 0);
    CREATE FUNCTION free() RETURNS void LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; END'""")
front, admin = Front(pg), pg.conn("postgres"); c, other = front.session(), front.session()
c.q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1"); assert front.warm(c, READ)

other.talk(P(READ, "s"), S); other.q("SELECT free()")
answers_for_none = ("E", "26000") not in other.talk(B(name="s"), E(), S)

assert front.warm(c, READ); admin.q("BEGIN; LOCK pg_enum")   # The follower waits for this.
other.talk(P("SELECT '{1}'::d[]"), S)
lacks_a_write = c.q(READ) != admin.q(READ)
verdict(answers_for_none or lacks_a_write, f"a freed statement was answered: {answers_for_none}; a write was missed: {lacks_a_write}")
