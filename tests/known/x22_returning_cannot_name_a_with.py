"""A subquery in RETURNING that names the statement's WITH gets 42P01, as if there were no such query. It should be answered, or refused with 0A000."""
from q_support import *

judge(connect(17000), [(["CREATE TABLE u (n int)", "WITH w AS (SELECT 7 AS n) INSERT INTO u VALUES (1) RETURNING (SELECT n FROM w)"], [("7",)])])
