"""A subquery that CASE, OR or COALESCE skips is run all the same, and its error fails the statement, with or without a cache.

PostgreSQL does not run it, so a guard keeps it from dividing by zero or from giving several rows. Each query here should give the rows beside it.

Cause: crates/sql/src/bind/subquery.rs makes each subquery an operator beneath the expression that reads it. `skip_effects` gives a skipped one
a limit of no rows, but only if it has effects. To do so for all would change the queries that existing caches are matched and planned by.
"""
from lib import *

a = Cluster(1).conn(0, 120)
a.q("CREATE TABLE users (id int PRIMARY KEY, name text); CREATE TABLE threads (id int PRIMARY KEY, author int)")
a.q("INSERT INTO users VALUES (1, 'ann'), (2, 'bob'); INSERT INTO threads VALUES (1, 0)")
NAME = "(SELECT name FROM users WHERE id = 10 / t.author)"
CASES = {f"CASE WHEN t.author <> 0 THEN {NAME} END": None, f"t.author = 0 OR {NAME} = 'ann'": "t", "coalesce(t.author, (SELECT id FROM users))": "0"}
answers = {value: a.t(f"SELECT {value} FROM threads t WHERE t.id = 1") for value in CASES}
wrong = [answers[value] for value, expected in CASES.items() if answers[value] != [(expected,)]]
verdict(bool(wrong), f"{len(wrong)} of {len(CASES)} guarded subqueries were run: {wrong}")
