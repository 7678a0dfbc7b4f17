# A large row and an added default made a backup that did not restore

**How it showed.** The restore of a row of nearly 64 MiB, in a table that later got a column with a default, failed with "a row
would be larger than 64 MiB".

**Cause.** The restore wrote the default into the row, which took it over the limit.

**Fix.** A restored row stays as short as it was stored.

**Test.** `crates/node/tests/backup/contents.rs`: `a_row_that_an_added_default_takes_over_the_limit_is_restored`.
