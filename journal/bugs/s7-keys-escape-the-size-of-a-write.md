# Keys were not counted in a write's size

**How it showed.** Ten `DELETE`s, each by a key of 60 MB, became one log entry of 600 MB, and other clients' writes failed.

**Cause.** `Size::of` left out an op's key, and the rows that a check expects.

**Fix.** Keys count towards the 96 MiB. Expected rows have 96 MiB of their own, so that the largest row can still be both checked
and written.

**Test.** `crates/sim/tests/sim/answers.rs`: `keys_count_in_the_size_of_a_write`.
