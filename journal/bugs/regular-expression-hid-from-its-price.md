# Part of a regular expression could hide from its price

**How it showed.** `repeat('a', 5000) ~ '[!-[:]?(?:(?:a?){200}){200}b]'` was priced at under a millisecond, and ran for five seconds past its
timeout. A longer text would have taken hours, in one call that nothing can stop.

**Cause.** The price took `[:` for the start of a named class, and so all up to the last `]` for one small class. The library took the `[`
for the end of a range, and ended the class at the first `]`.

**Fix.** A range may not end in `[:`. It fails with `2201B`, as in PostgreSQL.

Thirty-five other hostile patterns were timed at the longest text that their price allows. The slowest took 4.3 s, on a machine with twice
as many busy threads as cores. Their price is as it was, since a higher one would refuse searches that work.

**Test.** `crates/value/tests/limits.rs`, `no_part_of_a_regular_expression_hides_from_its_price_in_a_class`.
