# fd1: restarted voters waited for a dead store

**Who found it.** A test of the fix for ad1, which caused it.

**How it showed.** One of three stores was dead, and three of five voters restarted. Nothing was served until `resume`, although the other two stores had run all along.

**Cause.** The sequencer wanted one shard to answer in full, lest one of its majority be on an old disk. A node that has not restarted cannot be.

**Fix.** A majority that have joined during their present boots counts as complete.

**Test.** `most_voters_restart_beside_a_dead_store_while_the_other_stores_run`, in the simulator.

**Cost.** None.
