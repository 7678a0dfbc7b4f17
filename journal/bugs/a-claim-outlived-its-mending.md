# After an accepted loss, a value that no row had stayed taken

**How it showed.** `everything_agrees_with_the_tables_after_a_loss_under_load`, in the simulator, failed on nine nodes once elections had become quicker. An `INSERT` got `23505` for a value that no row had.

**Cause.** Claims were mended at the newest epoch, as soon as the first shard had told of its loss. The sweep found a row that made the claim, and so kept it. A write from before the loss
took the value from that row only afterwards, and its other half, which would have deleted the claim, was lost. We did not trace whether it was still undecided, or only not yet in the cut.

**Fix.** `Engine::mend_claims` first waits for an epoch that shows all that any shard took before the loss was noted, as a new constraint's check does. That covers both.
