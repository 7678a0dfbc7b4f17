# Parked results were evicted, or their readers refused

**How it showed.** A write touched 1,200 resident results, which were then all read at once over a slow network. Readers got `40001`, and 1,123 of the results were evicted.
Beside a lost shard, the reader of a parked result was refused although its changes were at hand.

**Causes.** There were three.

- A result's job was given up after two seconds in the queue for a lane, or one second in all. Jobs that only waited for another node kept their lanes.
- A reader waited 20 ms for its result and then depended on a fill alone, which needs shards that the result may not.
- A reader that had given up on a slow owner filled the key as a miss, since it had not heard that the key was resident. A busy node refused that.

**Fix.** Only a job's lookups have a deadline. A reader's job gives up its lane while it waits for another node, and one that nobody wants stays parked if no lane is
free (`view/src/maintain/schedule.rs`). A reader takes the fill or the result, whichever is ready first, and if the fill is refused it waits a second more for the result
(`serve/filler.rs`). Before a read is refused for overload, an owner that was not heard is asked again, and has a second (`serve/forward.rs`).

**Test.** `crates/sim/tests/sim/parking.rs`: `results_that_catch_up_at_once_do_not_cost_each_other_their_places`, `a_parked_result_is_answered_when_its_fill_needs_a_shard_that_is_lost`.

**Cost.** Those refusals can come a second later. An overloaded node makes one more call for each miss that it refuses while the key's owner is slow.
