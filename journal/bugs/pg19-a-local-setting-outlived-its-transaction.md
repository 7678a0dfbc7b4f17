# `monotonic_reads = off` outlived its transaction (pg19)

- **Found by:** an outside test of clients.
- **How it showed:** after `set_config(…, true)` and a commit, the session's relayed reads did not wait for the caches, so a pool went back.
- **Cause:** the node believed the settings that it had last asked for, unless a statement had changed them. Neither `set_config` nor the end of a transaction counted.
- **Fix:** both count. A setting that a view or a trigger changes unseen is still found only at the next cached read.
- **Test:** `by_a_read_after_a_transaction_that_did_not_mind`, seen to fail without the fix.
- **Cost:** a session that has opted out waits again after `set_config`, until its next cached read.
