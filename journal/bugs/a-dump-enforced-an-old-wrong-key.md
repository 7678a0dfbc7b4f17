# A dump enforced a foreign key that an older version had stored wrongly

**How it showed.** `cad0be8` stored `REFERENCES t` as `(b, a)` where the shard key was `b` (b4). That key is left unenforced, but `pg_dump` wrote it out as an
ordinary `NOT VALID` one. Once that was loaded, a parent's delete cascaded to another parent's child.

**Cause.** The catalog cannot tell a wrong key from a right one, and PostgreSQL 15 has no syntax for an unenforced key. Checking the rows would not do:
they can fit both orders.

**Fix.** `pg_get_constraintdef` gives the actions of an unenforced key of several columns only as a comment (`system/src/objects.rs`). Loaded, a wrong key
can refuse a write with `23503`, but changes no row. A key of one column cannot be wrong in that way, and keeps its actions.

**Test.** `crates/query/tests/query/constraints.rs`, `an_older_versions_key_that_may_be_wrong_is_shown_without_its_actions`.

**Cost.** A right key of that kind is also loaded without its actions, unless it was declared again before the dump.

**Since.** A catalog has no unenforced keys any more. The migration makes each what its dump loaded as, a key that is `NOT VALID` (`migrate/src/convert/catalog/keys.rs`).
One that refers to a whole primary key of several columns, in its stored order, may be wrong. It loses its actions, and binds no write until it is declared again or `ENABLE TRIGGER ALL` is run.
Enforcing that one too would have refused every write of an application whose key was wrong. The test is now `an_unenforced_key_binds_new_writes_unless_its_columns_may_be_paired_wrongly`.
