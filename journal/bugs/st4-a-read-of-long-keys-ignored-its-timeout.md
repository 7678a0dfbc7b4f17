# A read of long keys ignored its timeout (st4)

**Found by** an outside search for stalls.

**How it showed.** Counting 40,000 keys whose first 4 KiB are alike took 10 s under a timeout of 0.2 s.

**Cause.** The store sorts all such keys for each page, which no meter counts. The statement looked at the time only every 2,048 rows, which is many such pages.

**Fix.** It also looks after any step that took over 50 ms. The count then ended after 1.6 s, in a debug build on a busy machine.

One page still took seconds. So the sort now asks the statement after every 256 keys whether it may go on.

**Left.** A page that another task or node reads is sorted to its end. Leaving every such sort to a thread that may wait was reasoned away: a lookup there is given up after 1.5 s, so reads that now succeed would fail.

**Test.** `a_statement_looks_at_the_time_after_a_slow_page_however_few_its_rows`, in `crates/query/src/exec/tests.rs`, and `the_sorting_of_a_run_stops_once_its_read_is_not_wanted`, in `crates/store/src/rocks/long_keys.rs`.
`crates/node/tests/sessions/long_keys.rs` shows that a shard passes the statement's answer on to the sort. Each of the three fails without its part of the fix.

**Cost.** None.
