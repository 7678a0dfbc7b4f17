# A slow fill evicted other readers of its keys

**How it showed.** Rows changed while a long list was being filled, and their shard was lost just as the fill ended. Seven resident results were evicted, though they lacked no change.

**Cause.** To roll the fill forward, the changes since it began were pulled again, together with the step's own. A pull that was late or failed
counted as that for every reader of its keys.

**Fix.** A newcomer's *arrears* are gathered apart (`view/src/maintain/arrears.rs`), and if they are late or lost, only the results that are behind wait or go.
A cell waits for them only if no other page shows it. Otherwise a newcomer that needs it is not kept.

The first version of this fix could give a wrong answer. Arrears were wanted by hash alone, but rosters were looked at only for the newcomers' own sources. So of another source's key
with the same hash, an early change was gathered and a later one was not, and a cell made from the early one overrode the right row in other pages. Such keys are [not rare](r1-cell-for-a-colliding-key.md).
Arrears are now wanted by source too.

**Test.** `crates/sim/tests/sim/loads.rs`, `a_slow_fill_does_not_cost_others_the_keys_that_they_share_with_it`. `a_slow_fill_waits_in_memory_for_what_it_has_missed` checks that such a fill is still kept and right.
`collisions.rs` has `a_newcomer_makes_no_cell_from_some_of_another_sources_changes`. The simulator missed that in 9,200 seeds, and now has seeds that find it, from 4,000,000,000 on.

**Cost.** A fill whose arrears are over 40 ms late, for a cell that other pages show, is answered and not kept.
