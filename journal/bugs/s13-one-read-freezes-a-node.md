# One small read ignored its timeout, and 80 froze a node

**How it showed.** `SELECT array_position(<200,000 short values>, 'a'::char(10485760))` ignored its timeout, its cancellation and its
client's leaving. Once all spare threads were taken, each one kept a worker, and the node answered nothing.

**Cause.** As in [s1](s1-one-write-stops-a-log.md): one call trimmed 10 MB of spaces for each element, and never asked the meter.

**Fix.** The same: the call takes one pass over its arguments. `min`, `max` and `sum` now count what their state costs them, so they
are stopped in time. A cached query's list of keys is sorted by the keys' encodings if one is long.

The [longer digits](q10-small-wrong-answers.md) of a float such as `1e23` were at first found with decimals of any size, in over 15 µs that nobody counted. So
printing one array ignored its timeout again. They now take a few integer operations, and are counted.

**Test.** `crates/value/tests/limits.rs`: `a_long_value_is_gone_through_once_however_many_it_is_compared_with`, `comparing_with_a_long_value_is_counted` and
`a_float_that_needs_more_digits_pays_for_them`.
