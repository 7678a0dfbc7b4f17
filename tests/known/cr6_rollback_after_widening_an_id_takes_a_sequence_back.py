"""Promise T5, T12: nextval never repeats, and exceeds every number that was given before.

What happens: a transaction widens a serial column to bigint, moves its sequence on with setval, draws a number and rolls back. The sequence
goes back to where it was, and later gives that number again.
What should: as in PostgreSQL, neither setval nor nextval is rolled back, since the transaction has not altered the sequence.

Cause: gateway/src/session/migration.rs, `has_defined`, compares the sequence's range, which follows its column's type here. So ddl.rs,
`restart_sequences`, takes the sequence for the transaction's own, and restarts it only in the private catalog.
"""
from tx_support import *

ALTER = "ADD COLUMN note text" if CONTROL else "ALTER id TYPE bigint"
ours, theirs = Pair(1).play(["CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES"], ["a: BEGIN", "a: ALTER TABLE t " + ALTER,
    "a: SELECT setval('t_id_seq', 2)", "a: SELECT nextval('t_id_seq')", "a: ROLLBACK", "b: SELECT nextval('t_id_seq') FROM generate_series(1, 3)"])
repeats = lambda play: play.answer("a: SELECT nextval")[0] in play.answer("b: SELECT")
assert not repeats(theirs)
verdict(repeats(ours), "nextval gave the same number twice")
