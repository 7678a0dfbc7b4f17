# Caches answered queries that mean something else in PostgreSQL

**How it showed.** `current_schema()` gave another tenant's rows. Nine more small cases differed: comments, `::json` of a type
held as text, collations, printed intervals, a prepared literal after a change of zone, a reloaded setting and a renamed built-in.

**Cause.** Each was something that the binder takes for granted of our own tables, and that nothing checked when following.

**Fix.** Names that the binder turns into constants, `COLLATE "default"`, and `json` beside a column that is held as text, send a
query upstream. A collation no longer passes through a value of another type. An interval that a function prints counts as
printed. A statement with a date literal is relayed once the zone or `DateStyle` has changed since it was prepared. Vettings
lapse, so a reload binds within a second. A built-in with grants is trusted only under its own name, by a list of oids
(`follow/src/sql/functions.sql`).

**Test.** `crates/tributary/tests/process/follow/exactness.rs`:
`what_the_binder_takes_for_granted_is_not_taken_for_granted_upstream`, `a_change_of_settings_is_heeded_as_postgresql_heeds_it` and
`a_built_in_that_was_vouched_for_and_then_renamed_is_not_run_by_a_cache`.

**Cost.** Those queries are relayed. Words are matched anywhere in the text, so a few others are too.
