# A write parks or drops the results that it touches (open)

**How it shows.** After a write that touches 100 resident results on one thread, 76 make their next reader wait, and one that is very costly to update is dropped.
No read is refused or wrong.

**Cause.** A write's acknowledgement waits for a step. So a step waits for only 24 results a thread, and a result's update has a bound (`view/src/maintain/schedule.rs`, `job.rs`).

**Tried, and not kept.** With no bound on the results of a step, the 76 waits were gone. But with 20,000 resident feeds, a post and one unrelated write took 48 to 110 ms
together, where they take 3 or 4, and 13 to 28% of the feeds still made their readers wait. That moves the wait to every writer, and lets it grow with the number of results.
With an update allowed as much work as a fill, the costly result was still dropped. Both were measured once, with a debug build on a loaded machine.

**Test.** `tests/known/k21_*`, an expected failure.
