# K52: a needless `--accept-data-loss` stopped the node that a `resume` had missed

**Who found it.** The simulator. It was a known issue.

**How it showed.** No disk was old, but the missing node had a last entry that nobody was told of. It stopped with "Two histories".

**Cause.** Under the flag, every `resume` leapt as for a loss.

**Fix.** It does so only if a log falls short of the sequencer's, or a voter's disk is blank or damaged. Otherwise it is a plain `resume`: the node sets that entry aside and joins, and still stops if it knows the entry to be committed. [K51](di2-an-abandoned-history-won.md) was fixed earlier.

**Test.** `a_dead_leader_comes_back_by_itself_after_a_resume_under_a_needless_flag`, which was an expected failure.

**Cost.** None.
