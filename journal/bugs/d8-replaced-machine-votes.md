# A replaced machine came back and voted beside its successor

**How it showed.** A machine was cut off and a new one took its name. When the old one returned, writes were acknowledged by it and one other node,
and were then lost.

**Cause.** Boots had random numbers and no order, so whichever spoke last was taken for the member, and both could hold a vote.

**Fix.** A boot has a rank (`host/src/boots.rs`): above any that it hears of while it joins, and then the term and epoch of its admission. Neither clocks nor
disks come into it. Every connection carries the ranks that its sender knows ahead of its other packets, so each node that helps a new boot to recover
has shut out the old one first. The old one is told, and exits with status 3. A machine whose memory is put back to a snapshot, with no boot in
between, is still not noticed.

**Test.** `crates/host/tests/peers.rs`: `an_earlier_boot_is_shut_out_by_whoever_has_heard_from_one_who_met_a_later` and
`late_word_of_a_boot_that_never_joined_does_not_stop_its_successor`. `crates/tributary/tests/process/directories.rs`:
`a_machine_that_was_replaced_stops_when_it_comes_back`.

**Cost.** The peers' protocol is version 5. Each new connection carries about 35 bytes for each node of the cluster.
