# Directories were not synced at opening

**How it showed.** One run under a strict model of power loss, in which a name lasts only if its directory was synced, lost acknowledged writes.

**Cause.** Nothing synced the names of the log's first files, of `raft` and `store`, or of the data directory. `cluster.json`, the certificates'
names, `damaged-N` and the note of corruption had the same gap.

**Fix.** `store/src/durable.rs` makes directories and syncs every name that leads to them, at each start, and replaces small files atomically. The log
syncs its newest files and its directory once the engine has opened them.

**Test.** `crates/tributary/tests/process/directories.rs`: `every_name_that_leads_to_the_log_is_synced_before_it_is_used`.

**Cost.** A few dozen syncs at each start.
