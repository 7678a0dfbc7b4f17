# An index never caught up after an outage

**How it showed.** After 1.1 GB had been written while an index's shard was away, reads through that index failed for good.

**Cause.** All that one shard had changed was pulled in one message, which was too large to send and was asked for again for ever.

**Fix.** A replica answers with about 4 MiB of its change log, and says what is left of the span. If one record is larger, it
first tells the size, and the caller waits that much longer. What does not fit in a batch becomes one debt, which is repaid in
steps.

**Test.** `crates/shard/tests/cluster/reads.rs`: `an_index_takes_a_large_backlog_in_steps`.

**Cost.** There is a new question between nodes, which the older version does not know. While an index works off over 32 MiB of
changes, misses of the keys that it owes are refused with `40001`.
