# A held result outlived its statement's timeout

- **Found by:** the fault test `cache_nodes_in_front_of_postgresql`, in two runs of two.
- **How it showed:** a read under a `statement_timeout` of 1 s gave its rows after 2.005 s.
- **Cause:** three waits had a limit each. The read waited for the caches, then in PostgreSQL behind an `ALTER TABLE`, and then [for every node to show its result](re3-a-pool-missed-what-it-had-been-told.md).
  Beside a failed node the last takes a second. PostgreSQL's own `57014` was held for that second too.
- **Fix:** a lone query's result gives way to `57014` once its timeout has passed, counted from its first wait (`relay/local/overdue.rs`). That needs proof that nothing was committed: it is in a transaction, which then fails, or a cache could answer it.
  A cancellation that has shown nothing is not held. A read's waits for the caches share one limit, and a miss takes at most half of a timeout of over a second.
- **Not chosen:** sending the rows early would let a pool go back.
- **Test:** `follow/timeouts.rs`.
- **Cost:** such a read now fails, where it was late. None is failed within 1.15 s, so that a node that is cut off still answers under a short timeout.
- **What is left:** a commit cannot fail, so its reply can be a second late. So can that of a query outside a transaction that may have written, as through a view, and a kept result's fill.
