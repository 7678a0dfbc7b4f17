# A write parks the results that it touches (open)

**How it shows.** After a write that touches 100 resident results on one thread, 76 make their next reader wait.
No read is refused or wrong. A result that is costly to update is [no longer dropped](k21-a-costly-update-dropped-its-result.md), and
a parked one [no longer loses its place](k21-parked-results-were-evicted-or-refused.md) while others catch up.

**Cause.** A write's acknowledgement waits for a step. So a step waits for only 24 results a thread (`view/src/maintain/schedule.rs`).

**Tried, and not kept.** With no bound on the results of a step, the 76 waits were gone. But with 20,000 resident feeds, a post and one unrelated write took 48 to 110 ms
together, where they take 3 or 4, and 13 to 28% of the feeds still made their readers wait. That moves the wait to every writer, and lets it grow with the number of results.
That was measured once, with a debug build on a loaded machine. A read must show every settled write, so either the write waits for all the results
that it touches, or each reader waits for its own.

**Test.** `tests/known/k21_*`, an expected failure.
