# up7: a new node had no certificate for its address

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `cluster up --secure --distinct-ips` had grown a cluster, the `psql` line that it printed for a new node failed.

**Cause.** `node.crt` was made once, for the nodes of that run.

**Fix.** `cluster up` issues it again, for the same key, if it lacks an address. If the authority is the user's own, it says that it cannot, and goes on as before.

**Test.** `a_node_that_is_added_at_a_new_address_has_a_certificate_for_it`, in the process tests.

**Cost.** None.
