# The usual `DELETE` of duplicates removed every copy (tx1)

**Found by** an outside review of transactions.

**How it showed.** `DELETE … USING` a subquery with `row_number()` or `DISTINCT ON`, on a table of over 32 MiB beside inserts, left no row for 3 to 8 of 25,000 addresses.

**Cause.** A join runs one side again for each block of the other. Ties fall by the order of a scan, which follows where pages end. So one block took copy A for the spare, and another copy B.
Only the `LIMIT`s of a probed side were shared. The same went wrong for a `LIMIT` under a hash join, for `(array_agg(id))[1]`, and for a subquery within the side.

**Fix.** `query/src/plan/ties.rs` replaces that list. Every choice in a side that may run again is evaluated once. The exception is one that a probe narrows to the block's keys: to share that would read a
whole table where today a few keys are read. It sorts its input by every column that is read instead, so rows that still tie cannot be told apart.

A test of this fix found that `array_agg(id ORDER BY made)` was taken to have no ties (fc6). Now only an order that includes the argument proves that.

**Test.** `a_choice_among_ties_is_the_same_for_the_whole_statement`, in `query/src/exec/tests.rs`, whose table gives each scan another order.

**Cost.** Such a side's rows are kept, and count towards the statement's 256 MiB. A probed aggregate whose result depends on order, such as `array_agg` or a sum of floats, sorts its input. Not timed.
