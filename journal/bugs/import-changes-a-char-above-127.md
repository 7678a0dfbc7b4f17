# `import` changed a `"char"` above 127

**How it showed.** A `"char"` of 200, which PostgreSQL prints as `\310`, arrived as a backslash, and the report said nothing.

**Cause.** The type took the first character of its text, and did not know the octal form.

**Fix.** It reads octal since the fix of q10, and refuses a value above 127 with `0A000`. The import leaves that table out, says
so, and exits with 1. The value still cannot be stored.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_char_above_127_is_refused_and_not_cut_short`.
