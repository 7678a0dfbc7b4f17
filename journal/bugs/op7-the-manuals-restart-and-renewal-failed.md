# op7, op9, op10: the steps for a rolling restart and for new certificates did not work

**Found by** an outside test of the operator's tools.

**How it showed.** The wait ended at once with a node down (op7). Renewing `admin.crt` failed, a new `node.crt` lost its hosts, and one beside a foreign authority did not verify (op10). Spaces in a list of hosts were kept (op9).

**Cause.** `status` had no certificate, and the pipe hid its failure. `certs` remembered no hosts and never read `ca.crt`. Any text passed for a host.

**Fix.** The wait goes on until `true` is printed, where the operator's certificates are. `certs` keeps its hosts in a file, accepts the same ones again, and verifies each certificate before it writes it. Hosts are trimmed, and must be names or addresses.

**Test.** `certificates_are_renewed_by_a_rolling_restart_that_waits_for_every_node` runs the manual's own lines on a secure cluster. `process/mistakes.rs` has three more. All fail on the build before.

**Cost.** None for a running node. In a directory of an earlier release whose `node.crt` is gone, `certs` asks for `--hosts` once.
