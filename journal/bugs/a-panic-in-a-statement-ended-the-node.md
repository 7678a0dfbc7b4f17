# Any panic in one client's statement ended the node

**How it showed.** As [s2](s2-timestamp-past-the-last.md): one `expect` in the encoder took down a cluster. A panic in an
expression of a log entry would have done so again at every start.

**Cause.** The process's panic hook always aborted.

**Fix.** Work that changes only its own statement's state runs in `panics::contain`: parsing, binding, changing a copy of the
catalog, reading parameters and `COPY` data, the uncached executor, encoding rows, and every evaluation of an expression, wherever
that is. The hook logs and counts a panic there, and lets it become an `XX000` that ends the connection. In a log entry it fails that
write on every replica. The executor's calls to the shards' client and to the sequences' reserves are *exposed* again, and abort as before,
as do fills and maintenance outside their expressions. Only a hook can claim a panic, so the simulator and the fuzzer, which have none, fail as they did.
The history check reads the nodes' logs for panics, and now the process tests do too.

**Test.** `crates/sim/tests/sim/panics.rs`: `a_panic_ends_only_its_connection`, `a_panic_that_no_hook_claims_still_fails_a_test`
and `a_panic_amid_shared_state_is_not_contained`.

**Cost.** A thread-local flag for each evaluation and each encoded result, and one allocation for each uncached lookup. Not measured.
