# An earlier release's log was replayed by new functions

**How it showed.** On three real nodes of `cad0be8`, one was killed and two were stopped, and this version was started. The first replayed its log, and then differed for good. It had `9.999999999999999e+22` where the
others had `1e+23`, and lacked an acknowledged row whose `CHECK` had a regular expression that is now rejected.

**Cause.** A shard evaluates an `UPDATE`'s expressions and each `CHECK`, and some casts and functions had been mended in place. Some work is also counted that was free, which decides how far a step of a backfill gets, and whether a write is too costly.

**Fix.** Until [the entry that marks this release](an-earlier-log-was-replayed-by-new-rules.md), each of those places goes by its earlier rule (`value/src/earlier.rs`). They were found by reading all changes of `value` since `cad0be8`. Only the bits of a NaN
are left out, which [depended on the machine](m1-floats-differ-between-machines.md). Sources that hold the earlier values are [built again](an-upgrade-kept-what-a-loss-had-left-wrong.md).

**Test.** `crates/shard/tests/machine/bounds.rs`: `the_expressions_of_an_earlier_release_give_what_they_gave_then`, `an_earlier_releases_write_is_replayed_though_its_pattern_is_now_refused` and `a_backfill_of_an_earlier_release_gets_as_far_as_it_did_then`. The three real nodes now agree.

**Cost.** A flag is read in those places. The builds between `cad0be8` and the mark had some of the new rules, and their logs are replayed by the old ones too, so stop those cleanly.

**Since format 9,** [each entry names its rules](../formats.md), in place of old tags and the entry that marked a release.
