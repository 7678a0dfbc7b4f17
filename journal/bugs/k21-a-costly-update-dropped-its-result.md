# A costly update dropped its result

**How it showed.** One write added twenty rows to a resident result whose query does much for each row. The result was evicted, and its next reader was a miss, which may be refused.

**Cause.** A result's changes may take about 30 ms while a write waits for them, and 270 ms otherwise. Past that its state was half changed, so it was thrown away.

**Fix.** The job then has the result computed afresh, in the background and under the limits of a fill (`view/src/serve/refill.rs`). It stays resident meanwhile, and readers
at that epoch share the fill. It goes only if a miss could not compute it either, or if it has grown too large to be let in.

**Test.** `crates/sim/tests/sim/parking.rs`, `a_result_whose_changes_are_too_much_work_is_computed_afresh_in_its_place`. Seeds from 3,000,000,000 on take this path for ordinary changes.

**Cost.** Such a write costs a fill at once, for a result that may not be read again. At most one for each thread runs at a time.
