# A split waited for as long as indexes were being built

**How it showed.** Two sessions kept making and dropping an index. A split had not ended after 30 s, and a drain waits for every split.

**Cause.** A shard split only at a moment when no source was filling, and nothing held back new ones.

**Options.** Builds that begin after the order could wait for the split. That ends the starving, but a split would still wait out one build of any length, and `CREATE INDEX` would wait for both.

**Fix.** A build goes on in both halves. Its progress is a key, and keys begin with their hash, so one half finds that it has not begun or has ended, and the other goes on from that key.
A scattered source is one run for the whole shard, so one that is unfinished begins again in each half. The copies of *finished* scattered sources, which a split does need, now go before any build.
Entries that an earlier release logged are applied as they were then (`earlier.rs`).

**Test.** `crates/shard/tests/cluster/splits.rs`: `a_split_waits_for_no_build_and_both_halves_finish_it`.
