# A forgotten `--skip-entry` dropped a later cluster's writes

**How it showed.** Nodes that had kept the flag, as the runbook says to, left out an innocent entry of a new cluster. Its write was acknowledged and
then lost.

**Cause.** The flag named only a group and an index, which every cluster uses.

**Fix.** It also names a checksum of the entry, seeded with the cluster's id. The node logs all three just before it replays the entry that it last
stopped in.

**Test.** `crates/replica/src/tests/replay.rs`: `only_the_very_entry_that_was_named_is_skipped`.

**Cost.** The flag's old form is refused.
