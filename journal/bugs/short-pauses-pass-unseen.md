# A node that stuttered could go on leading for over 1.5 s

**How it showed.** The simulator's `a_node_that_stutters_soon_leads_nothing_and_gets_it_back_once_it_is_steady` failed after an unrelated change
had shifted its random numbers. With other seeds it failed once in 24.

**Cause.** A node judged its pauses by how late its ticks came, 100 ms apart. That shows only what is left of a pause once a tick is due, so a
run of pauses of 100 to 150 ms counted for almost nothing.

**Fix.** For a second after it has lost time, the node also looks at the clock every 20 ms. The simulator's test is unchanged.

**Test.** `crates/replica/src/stalls.rs`: `pauses_that_end_soon_after_each_tick_is_due_are_seen_whole`.

**Cost.** A node whose pauses exceed 40 ms hands over what it leads sooner than it did. One that runs steadily wakes no more often.

**Since.** That file and its test went with [the one judge](../one-judge.md), whose naps are likewise shorter after a stall.
