# A look at a directory's lock stopped its node from starting

**How it showed.** On a busy machine, a test killed a node and ran `cluster up`. The new node exited with "it is locked by another running node", although none ran.

**Cause.** Commands and tests learn whether a node is running by taking a shared lock on its file for a moment. A node that tried for its own lock in that moment gave up at once.

**Fix.** A node waits, for up to 10 s, while the lock is only shared. It still gives up at once if another node holds it.

**Test.** `crates/tributary/src/data_dir.rs`, `a_node_waits_for_a_look_at_its_lock_but_not_for_another_node`.
