# `substring` with two untyped arguments was refused

**How it showed.** After the fix of q10, `substring(x, NULL, NULL)` failed with `0A000`, though it had given PostgreSQL's answer
before.

**Cause.** PostgreSQL takes two such arguments for a pattern of `SIMILAR TO` and its escape. That form was missing, and was
refused whatever the values.

**Fix.** It is there now, in `crates/value/src/function/similar.rs`. As in PostgreSQL, `substring(x, $1, $2)` means that form
unless the client gives a parameter's type.

**Test.** `crates/sim/tests/sim/answers.rs`: `substring_takes_two_untyped_arguments_for_a_pattern_and_its_escape`.

**Cost.** It is a new kind of call in stored definitions and log entries. With separators it searches the text once for each cut
that it tries, so a long text can meet the limit on one expression.
