# op6, op14: Prometheus got 401 from a stopped or a following cluster

**Found by** an outside test of the operator's tools.

**How it showed.** With two nodes of three dead, the third refused Prometheus's role, so no critical alert had a series (op6). In front of a PostgreSQL that role was never admitted (op14).

**Cause.** `/metrics` took only the passwords of the catalog's roles. A node that is cut off rightly trusts none of those, and one that follows has none.

**Fix.** `certs` makes `metrics.password`, which opens `/metrics` alone and needs no catalog. Trusting the last known catalog would have let a dropped role in.
The new alert `TributaryClusterDown` fires when no node reports at all: if all are dead, are waiting to join, or refuse the scrape.

**Test.** `prometheus_is_told_that_the_cluster_has_stopped_and_strangers_are_not`, which fails on the build before.

**Cost.** One more file on each node. A scrape checks one password, as before.
