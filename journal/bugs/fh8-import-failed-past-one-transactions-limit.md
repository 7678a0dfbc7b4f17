# fh8: a schema with over 8 MiB of definitions could no longer be imported

**Found by** a test of the fix for ad26.

**How it showed.** The import copied every row, failed at its commit, and dropped it all.

**Cause.** All definitions were in one transaction, which may hold 8 MiB of them, where a cluster may hold 64.

**Fix.** After that error, the transaction is run again without the views, which follow one by one. If the tables alone are too much, each statement commits by itself, as it used to, though after the last row.

**Test.** `a_schema_that_is_too_much_for_one_transaction_is_imported_in_parts`, which fails on the build before.

**Cost.** Such a schema's constraints are checked twice or three times. An interruption of its last part leaves what has appeared, as the command warns. Others cost what they did.
