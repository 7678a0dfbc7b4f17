"""When following, the relay misses a `DEALLOCATE` by a function that no statement names. Needs PostgreSQL 15.

What happens: a view calls a function that frees a prepared statement, and a cache goes on answering for that statement, with its right rows.
What should: PostgreSQL says that there is no such statement.
Cause: gateway/src/relay/local/readiness.rs asks which statements a session has only after one that names an unknown function.
journal/bugs/x44-functions-that-act-unseen.md says what asking after every one would cost.
"""
from f_support import *

READ = "SELECT n FROM t WHERE id = 1"
pg = Postgres(); pg.conn().q("""CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
    CREATE FUNCTION free() RETURNS int LANGUAGE plpgsql AS 'BEGIN DEALLOCATE ALL; RETURN 1; END'; CREATE VIEW freeing AS SELECT free()""")
front = Front(pg); c = front.session()
c.q("CREATE CACHE c AS SELECT n FROM t WHERE id = $1")

def is_answered():
    "On a busy machine any one read may go to PostgreSQL."
    assert front.warm(c, READ); c.talk(C(name="s"), P(READ, "s"), S); c.q("TABLE freeing")
    return ("E", "26000") not in c.talk(B(name="s"), E(), S)
verdict(until(is_answered), "a cache answered for a statement that had been freed")
