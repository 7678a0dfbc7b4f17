# A write parks the results that it touches

**How it shows.** After a write that touches 100 resident results on one thread, 76 make their next reader wait.
No read is refused or wrong. A result that is costly to update is [no longer dropped](k21-a-costly-update-dropped-its-result.md), and
a parked one [no longer loses its place](k21-parked-results-were-evicted-or-refused.md) while others catch up.

**Cause.** A write's acknowledgement waits for a step. So a step waits for only 24 results a thread (`view/src/maintain/schedule.rs`).

**Tried, and not kept.** With no bound on the results of a step, the 76 waits were gone. But with 20,000 resident feeds, a post and one unrelated write took 48 to 110 ms
together, where they take 3 or 4, and 13 to 28% of the feeds still made their readers wait. That moves the wait to every writer, and lets it grow with the number of results.
That was measured once, with a debug build on a loaded machine. A read must show every settled write, so either the write waits for all the results
that it touches, or each reader waits for its own.

**Fix.** The write now waits, but only for results that were read in the last second, and their readers get the old version meanwhile.
That bounds the wait by the rate of reads, and not by the size of memory. A read of any other result that was left behind counts as a miss.

- No route leads to the members of a crowd, so each lists itself when it is read, at most four times a second.
- A costly result's job still runs aside, and the step waits for it. Past 20 ms the node asks for the respite that a very large write gets.
  Otherwise it would raise its floor, and the readers of every other key would wait.

**What is left, and why.** Epochs settle in order, so a step that waits holds up every later write. Beside 200 costly results that keep changing,
an unrelated write [once took 225 ms](../upkeep.md). So steps have a *credit* (`view/src/maintain/credit.rs`): 600 ms at once, 2 s in a burst, and
a fiftieth of the time after that. Beyond it, results are parked as before. So is one whose change or lookup is over 40 ms late.

Two ways round that were reasoned and not built. Making only the write itself wait would let a session that has seen a later epoch read the old version.
Charging nothing while no later epoch is waiting would let clients that write in step with the costly one wait each time.

**Test.** The last three of `crates/sim/tests/sim/parking.rs`. They replace `tests/known/k21_*`.
