# One small write stopped a shard's log for hours

**How it showed.** `UPDATE ... WHERE array_position(<200,000 short values>, v::char(10485760)) IS NULL` ran for half an hour on every
replica, and again after a restart. So did the commit of a `SERIALIZABLE` search with `power(n, -131000)`.

**Cause.** A function was priced by its arguments and its result. But each comparison with a long `char(n)` or numeric went through
all of it again, and a power can be far longer before it is rounded. A sum with one long number in it was as slow for every later row.

**Fix.** What compares one value with many turns a long one into its key once (`value/src/needle.rs`), so `array_position`, `array_remove`, `@>`, `&&`, `ANY`,
`greatest` and `least` take one pass over their arguments. They must, since nothing may stop a total function. Any other comparison counts the
spaces and digits that it goes through, a power pays for its exact result before making it, and a sum for its total. A cast that pads to over 1,024 characters is no longer
total, and is first tried outside the log. A commit still evaluates its reader's filter in the log, for the second or so that any write may take.
Casts, and most functions and operators, were timed once against their steps on hostile arguments, in a debug build: none took over 10 ns a step.

**Test.** `crates/value/tests/limits.rs`: `a_long_value_is_gone_through_once_however_many_it_is_compared_with`, `comparing_with_a_long_value_is_counted`,
`a_power_pays_for_the_digits_that_it_rounds_away` and `padding_to_megabytes_is_neither_total_nor_cheap`.

**Cost.** These operations count more steps, so a write that was just within its allowance may now fail with `54000`.
