# Following stopped at a hundred tables

**How it showed.** With 100 tables copied or watched, the follower failed again and again with `54023`, and every read went to PostgreSQL. No answer was wrong.

**Cause.** The tripwire named each table as an argument of one function, and PostgreSQL allows 100. No test or recorded app had more than 40.

**Fix.** They are the elements of an array.

**Test.** `a_check_covers_over_a_hundred_tables`, in `crates/tributary/tests/process/follow/switches.rs`.
