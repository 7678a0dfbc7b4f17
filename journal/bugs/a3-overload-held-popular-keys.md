# Overload held popular keys until they timed out

**How it showed.** At twice the peak through 6,000 connections, thousands of cached reads stayed in a node for over 2 s. Through 384, none did.

**Cause.** Under overload each fill waited for its worker's whole line, one fill at a time, and the line grows with the connections. The fill of a popular key was never refused, so it waited without limit.

**Fix.** [A fill waits for only so much of the line](../overload.md#thousands-of-connections), and for at most half a second in all.

**Test.** `thousands_of_clients_are_answered_or_refused_within_a_second_and_mostly_answered` in `shard/src/service/admission.rs`, `a_task_that_goes_last_does_not_wait_for_all_of_a_long_line` in `host/src/workers/queue.rs`,
and `tributary bench overload --by requests`.
