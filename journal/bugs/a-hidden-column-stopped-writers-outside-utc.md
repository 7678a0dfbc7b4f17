# A column that was being added stopped writers outside UTC

**How it showed.** While a lone `ALTER TABLE t ADD seen timestamptz CHECK (seen > …)` checked the older rows, every insert
and update by a session in another time zone got `0A000`.

**Cause.** Such a column is [hidden from queries](a-failed-alter-was-seen-and-dumped.md), and was hidden from its own
`CHECK` too. A write binds that again to see whether it depends on the zone, and assumes so if it does not bind.

**Fix.** A table's own definitions see all its columns (`Scope::of_definition`).

**Test.** `crates/node/tests/migrations/unfinished.rs`: `the_check_of_a_column_that_is_being_added_stops_no_writer_outside_utc`.
