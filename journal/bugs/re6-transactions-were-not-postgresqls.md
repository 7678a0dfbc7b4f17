# Transactions were not PostgreSQL's

Covers re6, re7, re20, po1, po3, po4, po25, po29, po31, ad10 and ad12.

**Who found it.** Outside reviews of the relay and of the manual's admitted limits, which played the same messages straight to PostgreSQL and through a node.

**How it showed.** PHP's `DEALLOCATE` of a prepared `EXPLAIN` rolled its transaction back, unseen (re6). An error of the node's dropped a `BEGIN`, left a transaction
open, or let a large write through (po1, po3, po4, po31, re7). An old `UPDATE` ran again as the unnamed statement (re20, po25, po29). `now()` was late (ad12), and a
`TRUNCATE` passed a transaction that had read the table (ad10).

**Cause.** The node kept its own copy of the transaction, of skipping and of some names, which was right only while nothing failed.

**Fix.**

- `BEGIN` goes to PostgreSQL before anything in its transaction is answered, unless one batch has all of that. The first read of each table takes its lock there (`relay/local/block.rs`).
- Every error of the node's fails PostgreSQL's transaction. Skipping is one state of the conversation, ahead of every path.
- Every `EXPLAIN` that PostgreSQL can parse is relayed. A named statement of Tributary's has a stand-in there, and the messages after one are dealt with afresh.
- PostgreSQL's unnamed statement and portal are closed when an answer has replaced them. A message that would replace a withheld statement waits until it is known not to be skipped.

**Test.** `crates/tributary/tests/process/follow/ownership.rs`, and `differential.rs` there, which compares random sessions with PostgreSQL's. That found two mistakes in
this fix: a `DEALLOCATE` that failed lost a statement of Tributary's, and a query in a failed transaction closed the unnamed portal. It leaves out using a spent portal in a
failed transaction, on which PostgreSQL 15.18 itself crashed. There a `Describe` can get `34000` from a node, after a statement of Tributary's has failed. And a `Bind` there with the
wrong number of values can get `25P02` for `08P01`, as it did in 3 sessions of 3,000.

A test of this fix found [more](fb1-what-relaying-begin-broke.md).

**Cost.** A transaction of cached reads took no round trip to PostgreSQL. It now takes one for `BEGIN`, one for `COMMIT`, and one for each read that needs a new lock.
