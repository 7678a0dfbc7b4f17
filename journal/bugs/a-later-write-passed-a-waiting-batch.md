# A later write passed a batch that had got its row

**Found by** reading the fix for [tx27](tx27-batches-on-a-hot-row-stayed-slow.md), which caused it.

**How it showed.** A batch waited for one row, got it, and waited for a second row or for a table. A lone `UPDATE` of the first row that had queued behind it, or came later, wrote first. PostgreSQL makes it wait.

**Cause.** Writes that read nothing get their turns together, before the batch knows whether it has to wait again. It also locked its earlier rows only before a wait for a row.

**Fix.** A batch's turn comes with a lead (`Mode::Lead`), which keeps later waiters back until it has all its turns, or has locked the row. It locks its rows before a wait for a table too.
Writes that have not queued pass a lead, so a hot row is soon free again.

**Test.** `no_later_write_passes_a_batch_that_got_its_row_and_waits_again`, in `crates/node/tests/isolation/lone.rs`. It failed before.

**Cost.** Batches that have queued for one row go on one after another, each a few round trips later. A waiting batch makes one more call for each further table. Not timed.
