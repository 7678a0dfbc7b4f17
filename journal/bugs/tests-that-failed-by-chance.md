# Tests that failed on a busy machine

**How it showed.** Four process tests failed now and then, with no wrong answer.

**Cause** and **Fix**, for each **Test** in `crates/tributary/tests/process/`. No seed, rate or bar has changed.

- `bench.rs`, `a_node_that_crashes_under_load_costs_no_write_and_no_answer` ("the crash missed the load"). It counted its second of load from the end of the warm-up.
  But the benchmark then drains its backlog and runs for half a second, and reports no retry from that time. It now says when it begins to measure, and the test counts from there.
- `bench.rs`, `a_miss_on_a_large_count_is_one_lookup`. A node rightly repeats a lookup that a stalled peer has not answered in 10 ms. If the nodes count a repeat, and some read
  took that long, the scenario makes all its misses again, up to 50 times. It still takes a whole round with no more lookups than misses to pass, and nothing is subtracted.
  This cause is from [the journal](../failover.md#more-lookups-than-misses) and the code. Pausing nodes at random did not bring it back.
- `quillhouse.rs`, `the_five_caches_agree_with_postgresql_under_writes_and_eviction`. A starved machine answered too few reads in 8 s to fill the memory, so nothing was evicted.
  A run that did too little is now compared with PostgreSQL all the same, and followed by one of 32 s and then 128 s. One of them must do as much as before.
- `dumps.rs`, `a_dump_loads_and_means_what_its_source_does`. Its set-up inserts 20,000 rows, which outlasted the default `statement_timeout`. It now sets a longer one.

Two things crowded an idle machine too. Every benchmark pins itself to the first cores, so the first and third tests now give their generators the last two.
And `crates/check/tests/faults.rs` allowed three cores for a run, even of twelve nodes. It now allows one for each node.
