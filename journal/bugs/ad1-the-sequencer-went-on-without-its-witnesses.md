# ad1, ad28: the sequencer went on without its witnesses

**Who found it.** An outside review of the limits that the manual admitted.

**How it showed.** Three of five voters came back on old disks, which were a minority of every shard, and the voters started first. They denied an acknowledged table and let a dropped
role log in (ad28). DDL then made a second history, and the runbook's way out put one table's rows into another (ad1).

**Cause.** `Inquest::judge` waited 3 s for a majority of every shard, and then went on without it. It also counted a blank disk as heard.

**Fix.** The timer is gone. A leader whose voters are not mostly sound makes no epoch until `Inquest::awaited` is empty, or an operator has said that most voters' disks are current. It says whom it waits for.

A majority of every shard turned out not to be enough. DDL is given to two of a shard's three nodes. If one of those is old and the other late, the two that answer know nothing. So where the voters can go back
within the promises, some shard must also answer in full. That costs little, since after a power cut no other shard can elect a leader anyway.

A first version let no blank disk count at all. A clean restart on an empty disk beside a dead node then needed an operator, although only one voter had restarted. So that rule holds only if most have.

**Test.** `a_sequencer_on_old_disks_waits_for_witnesses_that_have_their_disks`, in the simulator's `histories.rs`. It replaces `a_witness_that_comes_late_is_still_heard`, which required the bug.
`start_a_second_history` now takes an operator's false word.

**The rest.** The shard that answers in full may have been without a majority when the DDL ran, while in another one node was down, one is old and one is late. We first had the sequencer wait for every node.
Five stories then failed that need it to go on beside a missing one. So the writer does more instead (`epoch/src/keepers.rs`): DDL and a sequence's block are acknowledged once all of some shard have them, or a majority of
every shard. Both meet what the sequencer hears. The simulator's `keepers.rs` shows it. Where the voters can be a minority of every shard, DDL now asks up to 24 nodes in place of three. Asking one shard first made a failover 50 ms slower, which `failovers.rs` caught.
It waits for as long as one shard has no majority and each other lacks a node.

**Cost.** After a power cut, one shard without a majority stops the whole cluster until `resume`. Nothing on the path of a read or a write.
