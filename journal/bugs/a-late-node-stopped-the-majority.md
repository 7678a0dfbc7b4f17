# After two resumes from the same old disks, the late node stopped the majority

**How it showed.** By reading, and then in a test. A shard was resumed and took writes. Its disks were put back, and it was resumed again without one node. When that returned, the others stopped with "Two histories",
and told the operator to start *them* empty.

**Cause.** Each resume [leaps by a random number of terms](d14-replicas-differ-after-resume.md), so the first may go further. The late node then deposed the leader, had the better log, and was elected.

**Fix.** In a shard that has leapt, a replica that had a leader within the last 15 s does not vote for one that is still recovering and whose log ends over 64 terms after that leader's (`replica/src/replica/fork.rs`).
So those that went on elect one of their own, and the late node stops.

**Test.** `crates/replica/src/tests/resumes.rs`: `a_late_node_does_not_stop_those_that_went_on_after_a_second_resume`.

**Cost.** If such a candidate is the only one that can be elected, that takes up to 15 s longer. At first any later term would do, which [held up ordinary elections](an-old-resume-held-up-an-election.md).

## What is left

If they have no leader when it returns, as when all restart together, the later term still wins. So it does if the two leaps end within 64 terms, about once in ten thousand times. The disks hold two histories from one start, and nothing on them says which came second. Nothing is deleted,
and the runbook says what to do. It is a known issue, with an expected failure in the same file.
