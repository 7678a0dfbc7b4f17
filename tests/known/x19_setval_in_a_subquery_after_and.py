"""A subquery after AND or OR calls setval although the first operand has decided the result.

What happens: SELECT id > 5 AND (SELECT setval('s', 1)) > 0 FROM t rewinds the sequence when no row has id > 5.
What should: PostgreSQL 15 leaves the sequence alone (though it promises no order for AND and OR). So should this, or refuse the statement.
Cause: a subquery is joined to its query's rows before the expression is evaluated. check_skippable in sql/src/bind/subquery.rs covers only CASE and COALESCE.
"""
from lib import *

c = Cluster(1).conn()
c.q("CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (3)"); c.q("SELECT setval('s', 100)")
told = c.t("SELECT id > 5 AND (SELECT setval('s', 1)) > 0 FROM t"); drawn = c.one("SELECT nextval('s')")
verdict(drawn != "101", f"the statement gave {told}, and the next number is {drawn}")
