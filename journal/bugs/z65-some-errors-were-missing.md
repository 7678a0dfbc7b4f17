# Some statements ran that PostgreSQL rejects

**How it showed.** `FOR UPDATE OF` a name that is not in `FROM`, a `LATERAL` that reads the table being written, and `VACUUM` or an index's `CONCURRENTLY` inside a
transaction all succeeded.

**Cause.** None of them means anything special here, so nothing looked.

**Fix.** They get PostgreSQL's errors (`check_locked_names` and `cross_join` in `sql/src/bind/`, and `Prepared::check_fits_a_block`). The last two are refused after `BEGIN` and in a simple
query of several statements. A pipeline may still have them.

A literal that does not fit its column, or arithmetic on literals such as `1 / 0`, fails its statement when that is run, if it is a whole entry of the outermost select list or
of an update's `SET` (`sql/src/bind/constants.rs`). PostgreSQL works those out under every plan.

Arithmetic on literals also fails within an entry's operators, calls and casts, as in `abs(1 / 0)`.

**What differs still** is only when an error comes, and `docs/sql.md` says so. Any other constant that cannot be worked out, and any parameter, fails only once a row reaches it. In PostgreSQL that depends on the plan. It accepts such a constant in `PREPARE`, in a subquery's
unused column, under `EXISTS` and after a function like `concat`, and such a parameter under a generic plan. So failing at binding would refuse what it accepts. The check at execution is
therefore kept to what it is sure to fold. No row is wrong either way.

**Test.** `crates/sql/tests/oracle/select.sql` and `write.sql`, and `crates/node/tests/isolation/effects.rs`: `what_postgresql_keeps_out_of_a_transaction_is_refused_in_one`
and `a_constant_that_postgresql_always_works_out_fails_without_a_row`.

**Cost.** A migration that relied on one of these now fails, as it would in PostgreSQL.
