# ad5: a token of a lost history was taken

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** Every directory was put back. A token from the later time was accepted, and the read lacked its writes.

**Cause.** `Cluster::redeem` took any unknown mark for one that a rebuild had made up for.

**Fix.** A rebuild keeps the marks that it has made up for in the `Lineage`. It makes up for none past its basis under an accepted loss or an operator's word. Any other token gets `22023`, once no shard is in doubt.
A session checks each of its tokens, since a merged one has no mark.

**Test.** `a_token_of_an_abandoned_history_is_refused` in the simulator's `strangers.rs`. `a_token_outlives_a_rebuild_that_made_up_for_its_epoch` guards the other side.

**Cost.** If the sequencer loses its last epochs and no node remembers them, their tokens are refused although their writes are there. Nothing tells that from a rollback.
