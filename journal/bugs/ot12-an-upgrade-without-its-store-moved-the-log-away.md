# ot12: an upgrade without its store moved the log away

**Who found it.** An outside review of the operator's tools.

**How it showed.** Nodes were upgraded before their stores' volumes were mounted. Each put its log in `damaged-1` and started empty, where the manual says that it refuses.

**Cause.** The refusal was reported as damage, which a node with peers mends by starting empty.

**Fix.** Peers do not count for that refusal.

**Test.** `a_node_with_peers_does_not_put_its_log_aside_for_want_of_its_store`, in the tests of processes.

**Cost.** A node whose store is really gone at an upgrade needs its directory moved away by hand.
