# di1: `resume` trusted a node that started while it ran

**Who found it.** An outside review of disks and recovery.

**How it showed.** The operator's word was true of every running node. A missing node booted from an old disk during the command's 15 s, was trusted too, and 50 acknowledged rows were lost.

**Cause.** The command repeated its order to whoever answered.

**Fix.** An inquiry returns a random number for each node's boot, and the order names those that the first inquiry showed. An inquiry used to reach only the voters until the sequencer ran, so it now also asks the nodes
that the disk remembers, and those that are trying to join.

**Test.** `a_resume_does_not_trust_a_node_that_starts_while_it_runs`, in the simulator's `strangers.rs`.

**Cost.** If a node was still opening its disk, the command says so, and has to be run again.
