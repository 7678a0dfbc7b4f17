# Rows that grow when they are decoded exhausted a node's memory

**How it showed.** 44 rows each had an array of two million booleans, 88 MB in all. Deleting them with `RETURNING id` took a node past 4 GiB while it applied the entry, as every replica would.
A read of them took 2.4 GB, and one of 300 long numbers ran for seconds past its timeout.

**Cause.** Writes and lookups were bounded by the bytes that are stored. But a decoded value takes 24 bytes, where an array's element may be stored in one, and a column that was added later in none.
A lookup's rows were all decoded at once, and apart from the statement's account.

**Fix.** A write pays for the values that it decodes, and for those that it keeps, where that is more than it paid for their bytes (`shard/src/machine/allowance.rs`). A lookup's rows go on the account, which is looked at
for each (`query/src/tables/stored.rs`).

**Test.** `crates/shard/tests/machine/bounds.rs`: `a_write_cannot_hold_gigabytes_of_rows_that_are_stored_in_far_less`. `crates/tributary/tests/process/memory.rs`:
`the_rows_of_one_lookup_are_counted_as_they_are_decoded`.

**Cost.** A write that would keep over about a gigabyte of decoded rows on a shard gets `54000`, and such a lookup `53200`. Rows with large arrays, or dozens of mostly null columns, count more steps.
Writes and prepares have [new tags](new-prices-refused-a-logged-write.md) in the log for that.
