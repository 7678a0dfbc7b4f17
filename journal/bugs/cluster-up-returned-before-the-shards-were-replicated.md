# `cluster up` returned before the shards were replicated

**Who found it.** It was a lead that was left over from earlier tests.

**How it showed.** A cluster was grown from one node to three, and its first node was killed as soon as the command had returned. Shards were unreadable until that node came back, since it had their only copy.

**Cause.** The command waited only until every node took clients.

**Fix.** After a growth it also waits until every group has as many replicas as its nodes can give it. It fails if a node stops meanwhile, and leaves the others running.

**Test.** `a_cluster_that_has_just_grown_from_one_node_to_three_outlives_the_first`, in the process tests.

**Cost.** A growth takes as long as copying the data does.
