# A try for an advisory lock outlasted its timeout (hi6)

**Found by** an outside check of histories under faults.

**How it showed.** On a node that had lost the others, `pg_try_advisory_lock` took 5 s under a timeout of 1 s.

**Cause.** The session lifted its limit for any query that locks, and the engine timed only waits, not tries.

**Fix.** Every statement now runs under [one deadline and one canceller](hi5-setval-ignored-its-timeout.md).

**Test.** `trying_for_a_lock_ends_at_its_timeout`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** An unlock that times out gets `40003`, since the lock has been given up.
