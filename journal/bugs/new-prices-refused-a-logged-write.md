# New prices refused a write that was in the log already

**How it showed.** A node acknowledged a `SERIALIZABLE` transaction that had searched 100,000 rows of 1,600 columns and inserted one elsewhere. It was killed and upgraded, and that row was gone.

**Cause.** Decoded values [had come to be counted](rows-grew-when-they-were-decoded.md), in every entry. A node that replayed an earlier release's log then refused a write that had been applied,
[as once before](an-earlier-log-was-replayed-by-new-rules.md). And since errors [print less](an-error-printed-a-huge-row-in-the-log.md), they left more of an entry's reserve to a write that had been refused.

**Fix.** Writes and prepares have new tags. The old tags are still read, and their work is counted as it was (`Prices`, in `shard/src/machine/allowance.rs`).

**Test.** `crates/shard/tests/machine/bounds.rs`: `the_writes_of_an_earlier_release_are_counted_as_they_were`.

**Cost.** Data directories have format 8 and the peers' protocol is 9, so all nodes are stopped for the upgrade. An earlier release's entry takes as much time and memory as it did.

**Since format 9,** [each entry names its rules](../formats.md), in place of old tags and the entry that marked a release.
