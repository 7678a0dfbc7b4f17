# A new constraint ended a second after its timeout (hi13)

**Found by** an outside check of histories under faults.

**How it showed.** `CREATE UNIQUE INDEX` took 3 s under a timeout of 2 s, when its node lost the others.

**Cause.** It allowed itself a further second to take the constraint back.

**Fix.** It has 0.1 s, which is enough for a healthy cluster. Otherwise it says `40003`, and the end of its tenancy takes the constraint back. With no grace at all, the constraint would outlive every such error by a moment.

**Test.** `a_new_constraint_ends_at_its_timeout`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** On a slow cluster, more such timeouts say `40003`.
