# A read outlasted its timeout on a stopping node (ci2)

**Found by** the history check, once: in `cache_nodes_in_front_of_postgresql`, a read with a timeout of 1 s took 2.8 s on a cache node that was stopping.

**Cause.** It was not reproduced, so this is inferred from the history. A stopping node has no lease, so each relayed read there took a second (dr12). The other 1.8 s can have been spent only in a miss,
which had two seconds, or in the hold that de1's fix added, which had no bound in front of a PostgreSQL.

**Fix.** A hold is given up for PostgreSQL after 0.4 s. So is a miss, if the node has lost its lease.

**Test.** That check. There is no deterministic one.
