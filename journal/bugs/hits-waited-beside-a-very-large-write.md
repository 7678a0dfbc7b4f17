# Beside a write of millions of keys, hits on other keys waited

**How it showed.** On four nodes, an `INSERT` changed two million keys of ten caches. Reads of a resident key that it did not touch missed 300 to 900 times, and took up to 0.14 s, or 0.6 s in another run. Now none misses,
and the longest takes 17 ms. (Three writes for each build, side by side on a busy machine.)

**Cause.** A frame lists at most 1.5 million keys. Beyond that, each node asks the shards which keys changed, and a shard netted every key's changes only to name it. Meanwhile the node's
grace of about 0.1 s ran out, so the epoch settled without its results, and no read could be answered from them.

**Fix.** Such a frame, or one that is slow to send, is a *burden*. Every node that is still heard from gets up to 3 s for it, so the epoch does not settle and hits go on at the one before
(`epoch/src/relay/burdens.rs`). It is the writes that wait, `local` ones too, which would otherwise take that long to show. A shard now only hashes the keys (`Reader::changed_keys`).

**A node that never makes it.** At first every burden brought a new respite. With one of five nodes behind a link that took 6 s over each frame, every large write stopped all others for 3 s,
to no purpose, where that node used to be marked down. Now a child that has outlasted a respite gets no other until it has taken a burden in that time
(`writes_wait_only_once_for_a_node_that_is_too_slow_for_any_large_one`).

A node that needs more than those 3 s to learn the keys [now says which it reads](a-slow-link-cost-a-node-its-keys.md).

**Test.** `crates/sim/tests/sim/burdens.rs`: `hits_go_on_while_a_node_asks_which_keys_a_write_changed`, `a_local_commit_shows_within_a_second_beside_a_write_whose_keys_are_asked_for` and
`a_large_write_does_not_wait_long_for_a_node_that_has_failed`.

**Cost.** All writes wait for up to 3 s behind a very large one. If a node fails just then, they wait longer than the usual 160 ms: 184 ms for a pause in the test, and never over
200 ms after its last word, but 530 ms for a node that speaks and cannot hear.
A node behind a narrow link now goes on hearing heartbeats, so it stays up. Each large write holds up the others for as long as that node needs, if that is under 3 s. At 20 kB/s or less it can also
come to [set the pace](x12-overload-made-results-stale.md), [within bounds](a-narrow-link-stopped-all-writes.md).
