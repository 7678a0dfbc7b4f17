"""A lone INSERT … ON CONFLICT DO NOTHING whose conflict is on a UNIQUE does not wait for an open TRUNCATE, so its row ends up missing.

What happens: a transaction truncates a table. Another connection makes sure that a row with some email exists. It is told `INSERT 0 0` at once, and after the commit there is none.
What should: it waits and then inserts, as in PostgreSQL (T10, Q1), and as it does for a conflict on the primary key (the control).
Cause (likely): query/src/alone.rs, `try_without_locks`, skips `are_tables_free` for an insert, trusting its op to meet the table's lock. The op for this conflict is on the
UNIQUE's claims, which TRUNCATE locks only if a foreign key refers to them (query/src/locks/tables.rs, `with_anchors`).
"""
from tx_support import *

setup = ["CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)", "INSERT INTO users VALUES (1, 'ann')"]
steps = ["a: BEGIN", "a: TRUNCATE users", f"b: INSERT INTO users VALUES ({1 if CONTROL else 2}, 'ann') ON CONFLICT DO NOTHING", "a: COMMIT", "c: SELECT email FROM users"]
ours, theirs = Pair().play(setup, steps)
verdict(not ours.errors() and ours.answers[-1] != theirs.answers[-1], f"the table has {ours.answers[-1]}; in PostgreSQL {theirs.answers[-1]}")
