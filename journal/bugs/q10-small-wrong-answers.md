# Sixteen small answers were not PostgreSQL's

**How it showed.** Among others: `date_part('epoch', a_date)` moved with the time zone, `array_to_string` wrote `true` for `t`, a prepared literal
changed its meaning after `SET TIME ZONE`, a repeated `UNIQUE` outlived its `DROP`, and `1e23::float8` printed otherwise.

**Cause.** Each had its own: a missing overload, a cast in place of printing, a statement that was bound again from its text, and so on.

**Fix.** `date_part` takes a date, and adds floats as PostgreSQL does. Array elements are printed. A scalar subquery's `*` names its column. A named
statement keeps the zone of its literals. `ALTER TABLE` drops first. `CREATE TABLE` merges equal keys. An index's name includes its expressions. A float's digits never lie
halfway to the next float. A vertical tab is a space, and `"char"` reads octal. `substring` with two untyped arguments
takes a pattern. Two are refused with `0A000`: a `{` that is no bound in a regular expression, and `E'\v'`.

**Test.** `crates/sim/tests/sim/answers.rs`: `small_answers_are_postgresqls`, `a_prepared_literal_keeps_the_zone_that_it_was_written_in` and
`definitions_mean_what_they_do_in_postgresql`.

**Cost.** `date_part` is a new kind of call in stored definitions and log entries, which the older version cannot read. A named statement with such a literal is bound for each connection.
