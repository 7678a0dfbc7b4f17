# A sequence's name was misread

**How it showed.** `nextval('"public"."s"')` got `42P01`, and `nextval('PUBLIC.s')` drew from a sequence called `"public.s"`.
`OWNED BY other.t.id` gave the sequence to `public.t`.

**Cause.** The binder had a simpler reading of such a name than `regclass` has, and `OWNED BY` ignored the schema.

**Fix.** Both use one reading (`schema/src/names.rs`), and `OWNED BY` checks the schema.

**Test.** `crates/sim/tests/sim/answers.rs`: `a_sequence_is_named_as_any_relation_is`.

**Cost.** As in PostgreSQL, a dot in a sequence's own name needs double quotes.
