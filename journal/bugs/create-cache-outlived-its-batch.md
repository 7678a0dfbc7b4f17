# `CREATE CACHE` outlived its batch's failure

- **Found by:** the list of known issues, which admitted it.
- **How it showed:** in the extended protocol, a cache was made or dropped although a later statement before the `Sync` failed.
- **Cause:** an edit was put off only inside `BEGIN`, or in a simple query.
- **Fix:** unless the `Sync` is next, the node begins a transaction, and ends it with the batch as it does for a simple query (`relay/script.rs`).
- **Test:** `an_edit_of_a_cache_shares_the_fate_of_its_batch`.
- **Cost:** as in any transaction, the batch cannot watch its new cache. The unnamed statement does not outlast such a batch.
- **What is left:** after DDL in the same transaction, what only Tributary refuses is still a warning at the commit. Its connections cannot see those tables any sooner.
