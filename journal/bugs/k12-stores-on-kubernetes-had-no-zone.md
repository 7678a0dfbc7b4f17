# K12: stores on Kubernetes were not told their zones

**Found by** a review of the manual's caveats.

**How it showed.** It was not run, since there is no engine to run it on. With more than three stores, or three that the scheduler crowded, one zone could hold a shard's majority.

**Cause.** The manifest passed no `--zone`, and its spread over zones was only a preference.

**Fix.** It passes the label that Kubernetes 1.35 copies from a machine to its pods, and demands the spread. A node refuses an empty `--zone`, so a store that gets no label does not start.

**Test.** `a_store_on_kubernetes_does_not_start_without_its_zone` reads the manifest, and fails on the build before. The manifest has still not run on an engine.

**Cost.** The manifests need Kubernetes 1.35, and machines with that label.
