# A cancellation was lost while a following node held a read back

**How it showed.** In a transaction, with the caches behind and the table locked, a read was cancelled 30 ms after it was sent. It
went on waiting for the lock.

**Cause.** The node passed the cancellation on, but PostgreSQL had nothing to cancel yet. The node itself heeded one only outside
a transaction, and only while it waited for a barrier: not during a miss, or its question about the session.

**Fix.** A batch that was cancelled while it was held is neither relayed nor tried again, and gets `57014`. In a transaction the
node first sends PostgreSQL a statement that fails, so that the transaction is aborted as it would have been.

**Test.** `crates/tributary/tests/process/follow/tampered.rs`, `a_cancellation_ends_a_read_that_has_yet_to_be_relayed`.

**Cost.** Such a cancellation leaves a syntax error in PostgreSQL's log.
