# A node without a lease wrote, and judged statements by an old catalog (co14, co15)

**Found by** an outside review of schema changes.

**How it showed.** On a node that had been cut off for a second, a dropped role deleted rows (co14), and valid statements got `42P01` or `22001` (co15).

**Cause.** Only reads looked at the lease.

**Fix.** `gateway/src/session/vouch.rs` places every kind of statement, and is asked before one is described, bound or run. Commits and `COPY` ask too. Only reads honour `max_staleness`.
Two first tries were too strict, as older tests showed: a `Parse` that fixes no types need not wait, and a `COPY` in batches has to wait out a cut.

**Test.** `crates/node/tests/migrations/fences.rs`: `a_dropped_role_writes_nothing…` and `a_node_without_a_lease_judges_no_statement…`, which failed before. Three tests of cutoffs in the simulator began a write on
such a node. They now hand it straight to the shards, with the same faults and times.

**Cost.** A node without a lease asks the sequencer before each write, which is one more round trip. One that hears everything two seconds late refuses writes, as it did reads. Unmeasured otherwise.
