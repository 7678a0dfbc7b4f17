# `cluster up --dir COPY` ran on the original

**How it showed.** A table that was dropped in a copy of a cluster's directory was gone from the original. `cluster down --dir COPY` stopped the
original.

**Cause.** `cluster.json` records absolute paths, and they were taken as they were.

**Fix.** Each node's directory, and that of the certificates, follows from `--dir`.

**Test.** `crates/tributary/tests/process/directories.rs`: `a_copy_of_a_cluster_runs_on_its_own_data`.
