# op12: `cluster up` ignored flags, and did harm when it failed

**Found by** an outside test of the operator's tools.

**How it showed.** `--cache-memory` was recorded but not applied. A failed growth left the node stopped, and a failed `--cpus` failed every later start.

**Cause.** It stopped nodes and saved flags before it had checked them.

**Fix.** Ports and cores are tried first, and other flags for a running node are refused. Flags are recorded only once the cluster has served with them.

**Test.** `a_cluster_up_that_fails_leaves_the_cluster_as_it_was`, which fails on the build before.

**Cost.** One run of `taskset` for each pinned node. A lone node is still left stopped if its growth fails later, say by Ctrl-C; `cluster up` starts it.
