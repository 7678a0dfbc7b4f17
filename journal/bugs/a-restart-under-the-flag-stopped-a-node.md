# With `--accept-data-loss` left on, one node's restart stopped another

**How it showed.** In 2 of 1,600 random seeds that were given the flag. One node was killed and started again on its own disk, and another stopped with `Two histories`. Nothing had been lost.

**Cause.** Under the flag, every survey that ended before a leader was heard took the leap that [marks a loss](late-log-was-erased-after-a-loss.md). That deposed the leader. If a follower was then elected,
the old leader's last entries, which nobody had acknowledged, made its log look like a better one that had come late.

**Fix.** A survey marks a loss only if no other voter's has ended. If a minority's have, it also does when it went on without a member, or the logs fall short of the cut
(`may_be_losing`, in `replica/src/replica/fork.rs`). Any other takes the short leap of a `resume`.

**Test.** `crates/sim/tests/sim/latecomers.rs`: `crashes_under_load_stop_no_node_although_the_flag_was_left_on`.

**Cost.** None. The flag together with `tributary resume` is still the acceptance of a loss, so the missing node may stop for entries that were never acknowledged, as in 2 more of those seeds.
The running disks look the same if they are all old, and that node then has the only copy.
