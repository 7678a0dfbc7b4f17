# An earlier release's log was replayed by new rules

**How it showed.** By reading, and then in a test. A node replays its log from its store's last flush, and each node flushes at its own times. So after an upgrade one replica may have applied a large write
or `TRUNCATE` under the earlier release, where a source lapsed, while another applies it now and leaves its changes [untold](x50-a-write-that-stored-too-much-took-a-caches-keys.md).

The two then differ. The second spends on its refill the steps that filled a new source on the first, and may put off a split that the first has made. If it leads, it never
replaces the source, of whose later changes the first knows nothing.

**Cause.** Nothing in the log said which release an entry was from.

**Fix.** Changes go untold only after an entry that no earlier release can have applied. The two commands that change a shard's catalog have new tags, and are such entries. A new shard's log begins with one,
the child of a split inherits the mark, and a leader that finds none repeats its catalog. The old tags are still read.

**Test.** `the_entries_of_an_earlier_release_do_what_they_did_then`, in `crates/shard/tests/machine/bounds.rs`.

**Cost.** One entry for each shard at an upgrade, and one key in its store. Both are part of the format that came with untold changes.

**Since format 9,** [each entry names its rules](../formats.md), in place of old tags and the entry that marked a release.
