# `EVICT CACHE` ignored its timeout (hi7)

**Found by** an outside check of histories under faults.

**How it showed.** On a node that was cut off, it took 5 s under a timeout of 1 s.

**Cause.** It took the longer of the timeout and a patience of its own.

**Fix.** That patience is gone, with the half of a test that demanded it.

**Test.** `an_eviction_ends_at_its_timeout`, in `crates/node/tests/sessions/deadlines.rs`.

**Cost.** A very short timeout can fail an eviction.
