# `bench --dir` stopped a cluster that was running there

**How it showed.** Found by reading, and then shown: a benchmark that was pointed at a live cluster's directory stopped it on exit, even if it had
failed to start.

**Cause.** It always arranged for `cluster down`, unless given `--keep`.

**Fix.** It stops only a cluster that it has started.

**Test.** `crates/tributary/tests/process/bench.rs`: `a_cluster_that_was_already_running_is_left_running`.
