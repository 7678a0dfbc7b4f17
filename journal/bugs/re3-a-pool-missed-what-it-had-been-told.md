# A pool missed what it had been told

Covers re3, re4 and re5.

**Who found it.** An outside review, which tried what users of other proxies have reported.

**How it showed.** One connection learned of a commit by a notification (re4), by a procedure's notice or error (re5), or by a relayed read (re3). A cached read on another then lacked it.

**Cause.** Only a commit's own reply waited for every node. Anything else raised the floor of one session.

**Fix.** These now wait as that reply does: a notification, a notice or an error of a batch that may commit, a fill's result, and the end of a relayed transaction that has read.
`tributary.monotonic_reads = off` skips the last two.

**A second fix.** Rows that reached the client while their transaction was open were at first not held, so another connection could read an older value. Now the end of each statement's result is held, after a `Flush` too.
That costs a barrier for each statement, during which its transaction keeps its locks. It was not timed. It had [faults of its own](qb2-what-holding-each-result-broke.md).
`by_a_read_in_a_transaction_that_is_still_open` and `by_a_read_whose_batch_has_not_ended` failed before.

**Test.** `crates/tributary/tests/process/follow/hearsay.rs`.

The wait hides the planted bugs `pending-tables-untold` and `snapshot-ignored`, so they now leave it out. Even so, the history check caught the second in only 1 run of 7 on four busy cores. How often it did
there before is not known. That bug now also lets an older announcement stand for a new one, which is easier to catch.

**Cost.** While there is any cache, each relayed transaction that reads waits for one barrier. A cached read after it no longer has to. Beside a writer, the median of 300 such pairs
went from 3.7 ms to 5.3. That is one run each on a busy machine, of a release build before and a test build after. A relayed read alone was not timed.
