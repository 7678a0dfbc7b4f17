# No cache answered a batch that closed an unnamed statement of an earlier batch (w21)

**Found by** an outside check of the fix for w1.

**How it showed.** `Parse`, `Describe`, `Sync`, and then `Bind`, `Execute`, `Close`, `Sync` got no hit in 20 tries. Every answer was right.

**Cause.** A node could close the unnamed statement only if the same batch had parsed it, since PostgreSQL might be left with an older one.

**Fix.** The relay now notes that PostgreSQL's unnamed statement is stale, and closes it there before the next relayed batch (`gateway/src/relay/conversation/withheld.rs`). That came with the fix for re20, and costs nothing more.

**Test.** `closes_and_flushes_keep_no_read_from_its_cache`.
