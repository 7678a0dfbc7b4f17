# fd3: the token of a write that a shard had lost was taken

**Who found it.** A test of the fix for ad5.

**How it showed.** A shard went on under `--accept-data-loss` while the sequencer kept its majority. The writer's token was accepted, and the read lacked its rows.

**Cause.** Only the sequencer's lineage was asked.

**Fix.** A token from before any shard's noted loss gets `22023`. A shard notes its loss only after it has a leader, so a node that accepts a loss also refuses every token from before it joined. A test of this fix (fj1) found it doing so in a healthy cluster too, so it now does only if the sequencer has restarted or some shard is not up (`a_needless_flag_in_a_healthy_cluster_refuses_no_token`).

**Test.** `the_token_of_a_write_that_a_shard_has_lost_is_refused`, in the simulator's `flags.rs`. Two stories that carried a token past an accepted loss now drop it.

**Cost.** Earlier tokens are refused even if their writes survived, since nothing says in which epoch the first lost entry was. Otherwise it is one look at an empty map for each token.

**Why that is open.** A token names an epoch, and a loss begins at a place in a shard's log. Only that epoch's frame says which places it covered, and frames are not kept. The best log's last entry gives no bound: a leader that was cut off
goes on appending in later epochs. A token would have to carry a place for each shard, or the sequencer keep every frame for as long as tokens live, which is for ever. Taking a token on a guess would bring this bug back, and a
client that gets `22023` only has to drop it. The expected failure is `the_token_of_a_write_that_outlived_a_loss_is_taken`.
