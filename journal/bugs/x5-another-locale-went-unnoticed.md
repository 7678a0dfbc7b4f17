# Another locale than `C` could go unnoticed

**How it showed.** `lower('É')` is `É`. That stays: the database has the `C` locale and says so, and stored indexes depend on it. But an import spoke only of
sorting, and said nothing at all of a source with `C.UTF-8` or ICU. When following, `lower(left('Éé', ascii(c)))` was answered as in `C` if the column `c` was.

**Cause.** The import looked only at `datcollate` and at collations' names. The follower let a column's collation pass through functions that return numbers.

**Fix.** The import says which of order, case and equality change, for the database, each collation of a column, and `citext`. Those functions carry no
collation. The README and the SQL reference say that the locale is `C`.

**Test.** `crates/tributary/tests/process/transfer.rs`, `an_import_says_how_text_will_behave_otherwise`; two queries in `follow/exactness.rs`; and
`crates/sim/tests/sim/answers.rs`, `the_database_claims_and_takes_no_locale_but_c`, which was true already.
