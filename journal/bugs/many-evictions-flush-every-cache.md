# Over 1,024 `EVICT`s at once emptied every cache

**How it showed.** It was found by reading. In the simulator, 3,000 concurrent `EVICT CACHE c (key)` of other keys left no result on any node.

**Cause.** Announcements reached the maintainer through a queue of 1,024. If that overflowed, it could not know what to evict, and evicted everything.

**Fix.** The queue is gone. Announcements are in the frames, which a step reads anyway (`view/src/maintain/mod.rs`, `evictions`).

**Test.** `sim/tests/sim/budgets.rs`, `any_number_of_evictions_at_once_leave_other_keys_alone`.
