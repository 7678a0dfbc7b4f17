# ke8, ke9: a query's values reached PostgreSQL's log

**Found by** an outside review of kept results.

**How it showed.** The password in `crypt('…', hash)` was in the log. Lists of 800 lengths wrote 35 MB there.

**Cause.** A study has PostgreSQL print the query's tree, which logs its text too. Only compared literals were taken out, and each length of a list was a shape.

**Fix.** No ordinary role can get the tree without the log, so `relay/literals.rs` replaces every value, and comments are dropped. A value that may pin rows becomes a parameter, and any other a null.
Parameters for all would not do: `json_build_object('a', …)` and `GROUP BY a / 10` cannot be parsed with them. A query with an unusual literal is relayed. A list of literals is lengthened to a power of two.

Left open: a list of the client's own parameters (`IN ($1, $2, …)`) is still a shape for each length, bounded only by the allowance.

**Test.** `a_query_is_kept_without_its_values_being_logged` and `lists_of_many_lengths_share_a_few_studies`. Both fail on the build before.

**Cost.** A negative number or an `E'…'` string no longer pins rows, and nor does any literal of a query that cannot take parameters. Those results end at any write to the table. A kept hit scans its text with more care, unmeasured.
