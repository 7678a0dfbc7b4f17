# A backup that had to begin again failed if the node that it had asked was gone

**How it showed.** Found by reading which failed backups the history check excuses. One node's death could fail a backup seconds
after it began.

**Cause.** When some replicas hold no snapshot, the backup starts again at a newer epoch. It asked only the first node for that.

**Fix.** It asks the other members in turn.

**Test.** `crates/node/tests/backup/taking.rs`, `a_backup_that_has_to_begin_again_does_not_need_the_node_that_it_asked_first`.
