# Silent strangers used up the descriptors

**How it showed.** With a limit of 2,048 open files, idle connections to a secure node's three ports left the store none, and the node aborted.

**Cause.** Clients were held to half of the limit, but the peer port took 1,024 more and the HTTP port 256, whatever it was.

**Fix.** Those two get at most an eighth and a sixteenth of the limit.

**Test.** `crates/tributary/tests/process/directories.rs`: `silent_strangers_leave_a_node_descriptors_for_its_files`.
