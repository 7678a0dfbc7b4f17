# A node alone started without its log, and without a word

**How it showed.** A cluster of one was killed and its `raft` directory removed, as by a volume that is not mounted. It started and served, a third of its
acknowledged rows short. With an older `raft` beside its store it did the same. With an older store it erased the log, which the right store would have needed.

**Cause.** A log that is missing, or does not meet the store, was begun afresh. That is right only if there are others to catch up from.

**Fix.** A node that is the whole cluster first looks for its log, and holds each group's against the store (`replica/src/pairing.rs`). It refuses to start
if they do not meet, unless it is given `--accept-data-loss`. An older log that still reaches all that the store has flushed is [noticed by its mark](z22-an-older-log-passed-for-the-latest.md).

**Test.** `crates/tributary/tests/process/directories.rs`: `a_node_alone_does_not_start_without_its_log_or_with_an_older_one`.
