# An import was swayed by settings of its source

**How it showed.** With `array_nulls = off` there, a generated column that was computed again took a null in an array for the word `NULL`, and the import said nothing.
With `quote_all_identifiers = on`, it left out a default that drew on an identity's sequence.

**Cause.** The import fixed the settings by which values are printed, but not those by which they are read, or names are printed.

**Fix.** It sets those two, and `xmloption`.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_is_not_swayed_by_the_settings_of_its_source`.
