# Tests that failed on a busy machine

**How it showed.** Four process tests failed now and then, with no wrong answer.

**Cause** and **Fix**, for each **Test** in `crates/tributary/tests/process/`. No seed, rate or bar has changed.

- `bench.rs`, `a_node_that_crashes_under_load_costs_no_write_and_no_answer` ("the crash missed the load"). It counted its second of load from the end of the warm-up.
  But the benchmark then drains its backlog and runs for half a second, and reports no retry from that time. It now says when it begins to measure, and the test counts from there.
- `bench.rs`, `a_miss_on_a_large_count_is_one_lookup`. A node rightly repeats a lookup that a stalled peer has not answered in 10 ms.
  Its nodes shared their cores with every other benchmark's (below). The failure was not reproduced, so that cause is reasoned.
- `quillhouse.rs`, `the_five_caches_agree_with_postgresql_under_writes_and_eviction`. A starved machine answered too few reads in 8 s to fill the memory, so nothing was evicted.
  Its generator shared its cores too.
- `dumps.rs`, `a_dump_loads_and_means_what_its_source_does`. Its set-up inserts 20,000 rows, which outlasted the default `statement_timeout`. It now sets a longer one.

Two things crowded an idle machine too. Every benchmark pins itself to the first cores, so the first three tests now take the last ones.
And `crates/check/tests/faults.rs` allowed three cores for a run, even of twelve nodes. It now allows one for each node.

The second and third can still fail on a machine that is overloaded throughout. Having them run again until they pass was tried, and taken out as too lenient.
Later the first three and [the herd's](herd-test-rounded-its-fills.md) were run beside 6 and then 12 busy loops for each core. All 14 runs passed, so nothing more was changed in them.

**Too little work (`Enough`) in the fault tests.** Beside 6 busy loops for each core, `--fault kill --seed 3 --joins` made 142 forum writes of the 200 needed, and missed `Deadline` too.
Such a run has too few cores to show anything, and says so. Running the tests at a higher priority hides that. It was tried, and left out, since it would make a run beside other load an easier test.

**`test_orms.py`** made caches in the order of `SHOW UNCACHED QUERIES`, which is by measured time. If GORM's one query for a single key was slower than those for lists, it got the cache, and
the page's lists never used that. Lists now come first. With that order reversed, it fails.
