# Any panic in one client's statement ended the node

**How it showed.** As [s2](s2-timestamp-past-the-last.md): one `expect` in the encoder took down a cluster.

**Cause.** The process's panic hook always aborted.

**Fix.** Work that changes only its own statement's state runs in `panics::contain`: parsing, binding, changing a copy of the
catalog, reading parameters and `COPY` data, the uncached executor, encoding rows, and every evaluation of an expression outside
a log entry. The hook logs and counts a panic there, and lets it become an `XX000` that ends the connection.
The executor's calls to the shards' client and to the sequences' reserves are *exposed* again, and abort as before,
as do fills and maintenance outside their expressions. Only a hook can claim a panic, so the simulator and the fuzzer, which have none, fail as they did.
The history check reads the nodes' logs for panics, and now the process tests do too.

At first a panic in a log entry's expression failed that write, or lapsed that source. But nothing shows that the other replicas
panic too, so one could silently lack an acknowledged write. Applying now runs in `panics::never_contain`, and aborts as it always did. And the
outermost `contain` catches, not the nearest: folding ignored the error, and would have sent the expression to the log.

**Test.** `crates/sim/tests/sim/panics.rs`: `a_panic_ends_only_its_connection`, `a_panic_that_no_hook_claims_still_fails_a_test`,
`a_panic_amid_shared_state_is_not_contained` and `a_panic_is_not_taken_for_an_error_that_may_be_ignored`.
`crates/shard/tests/machine/panics.rs`, `a_panic_in_an_entry_is_not_contained`.

**Cost.** A thread-local flag for each evaluation and each encoded result, and one allocation for each uncached lookup. Not measured.
A bug that panics on a stored row in a log entry still stops each replica of that shard, at every start. None is known.
