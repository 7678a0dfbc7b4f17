# A sequence's name was misread

**How it showed.** `nextval('"public"."s"')` got `42P01`, and `nextval('PUBLIC.s')` drew from a sequence called `"public.s"`.
`OWNED BY other.t.id` gave the sequence to `public.t`.

**Cause.** The binder had a simpler reading of such a name than `regclass` has, and `OWNED BY` ignored the schema.

**Fix.** Both use one reading (`schema/src/names.rs`), and `OWNED BY` checks the schema. A text that can name nothing in `public`, such as `my.seq`,
is still taken for the sequence's own name, since definitions that earlier releases stored may have one.

**Test.** `crates/sim/tests/sim/effects.rs`: `a_sequence_is_named_as_any_relation_is`, `a_dot_in_a_sequences_name_needs_no_quotes`.

**Cost.** As in PostgreSQL, a name that itself begins with `PUBLIC.` or holds a pair of double quotes has to be quoted.
