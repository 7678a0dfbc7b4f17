# One node on another cluster's directory destroyed the healthy nodes' sequencer

**How it showed.** Three nodes started together, one on a directory of an earlier cluster. It was elected and replaced the others' logs before it
noticed and exited.

**Cause.** A link was checked against the cluster id in its handshake, and 0 passed for any cluster. Every node dials with 0, since it greets its
peers before it sets its id.

**Fix.** A connection now says its sender's id again, in order, before the first packet that is sent under a new one, and each packet is checked
against that. Until a node with data has checked and set its id, it takes only greetings, so it answers nothing from a disk that may be foreign: it
used to serve stored frames and reports of removed replicas.

**Test.** `crates/host/tests/peers.rs`: `a_link_from_before_its_ends_had_clusters_carries_nothing_between_two`.
`crates/fleet/tests/cluster/lifecycle.rs`: `a_directory_of_another_cluster_does_no_harm_when_all_start_together`.

**Cost.** The peers' protocol is version 5, so a cluster is upgraded by stopping all of its nodes.
