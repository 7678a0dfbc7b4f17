# qc6: `cluster up --follow` waited for the address that it was to replace

**Who found it.** An outside test of the operator's tools.

**How it showed.** PostgreSQL had moved. The command waited in silence for five minutes, and then killed the nodes that it had started.

**Cause.** It gave the new address only once `/readyz` was good, which needs the old one.

**Fix.** It gives the address once only PostgreSQL is missing, and waits for that afterwards. That wait says what it is for, and leaves the nodes running if it fails. It can be interrupted, and so can the wait for replicas, which at first could not.

**Test.** `cluster_up_takes_a_new_address_although_the_old_one_is_dead`, in the process tests.

**Cost.** None.
