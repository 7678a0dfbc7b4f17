# After an upgrade, sequences of `cad0be8` were shown at their start

**How it showed.** A dump of an upgraded cluster had `setval('users_id_seq', 1, false)` for a table with rows, so its copy gave out the same ids again. `nextval` was right, and so the fixtures passed.
It was found by loading that dump into PostgreSQL, and comparing what each sequence gave there. No release had it.

**Cause.** A sequence with no holder stands where the frames say that it does. `cad0be8` gave out blocks in no frame, so only the sequencer's ledger knew of them.

**Fix.** A leader's mark, which comes before all its other answers, also announces each count that no frame has told. A rebuild of the sequencer then knows them too.
The migration could not do it: a replica that still had such a block in its log would have ended with another state than one that had applied it.

**Test.** `crates/tributary/tests/process/upgrades.rs`: `a_sequence_that_cad0be8_drew_from_shows_where_it_stands`.
