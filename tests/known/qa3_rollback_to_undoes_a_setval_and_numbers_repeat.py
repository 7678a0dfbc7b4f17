"""ROLLBACK TO undoes a setval, so a sequence gives numbers again.

What happens: a transaction makes (or restarts) a sequence, sets a savepoint, calls setval and nextval, rolls back to the savepoint, and commits. The sequence
is back where it was before the setval. It repeats a number that it has given, and the first insert after the migration collides with a loaded row (23505).
What should: nextval never repeats (T5). In PostgreSQL a setval is undone only if the sequence's creation or restart is undone too (Q1).
Cause: Definer::restart_sequences (gateway/src/session/ddl.rs) makes the setval of a migration's own sequence one of its steps, and Migration::roll_back_to
drops all steps since the savepoint.
"""
from tx_support import *

back = "a: RELEASE x" if CONTROL else "a: ROLLBACK TO x"
pair = Pair()
plays = [pair.play([], ["a: BEGIN", "a: CREATE TABLE t (id serial PRIMARY KEY, v int)", "a: INSERT INTO t VALUES (1, 0), (2, 0)", "a: SAVEPOINT x", "a: SELECT setval('t_id_seq', 2)", back, "a: COMMIT",
        "b: INSERT INTO t (v) VALUES (1) RETURNING id"]),
    pair.play([], ["a: BEGIN", "a: CREATE SEQUENCE s", "a: SAVEPOINT x", "a: SELECT setval('s', 2)", "a: SELECT nextval('s')", back, "a: COMMIT", "b: SELECT nextval('s') FROM generate_series(1, 3)"])]
verdict(any(ours.answers != theirs.answers for ours, theirs in plays), f"afterwards {[ours.answers[-1] for ours, _ in plays]}; in PostgreSQL {[theirs.answers[-1] for _, theirs in plays]}")
