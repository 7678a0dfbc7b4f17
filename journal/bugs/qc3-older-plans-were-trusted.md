# Caches of `6b053e90` kept their wrong plans through the upgrade (qc3, qc4)

- **Found by:** an outside test of the upgrade.
- **How it showed:** A cache that `6b053e90` had planned was `ready` and answered where its query fails, as in ca5 (qc3). For some 80 ms after the upgrade, every node also served co6's wrong rows (qc4).
- **Cause:** Only a conversion between formats put plans in doubt, and this upgrade has none. A second path mended sliding plans in the background, without holding their reads back.
- **Fix:** The catalog records which planner its caches have been through, and a stored one that says nothing has been through none. So every older cache is planned again before it is read. The second path is deleted.
- **Test:** `a_stored_plan_that_slides_without_proof_is_mended` now reads at once, and `a_cache_with_an_older_versions_plan_is_planned_again` has a catalog as `6b053e90` stored it. Without the fix, the first gets `XX001` and the second wrong rows. The finder's two scripts, which upgrade real directories, failed before it and pass with it.
- **Cost:** After the upgrade, reads run uncached until all caches are planned. One whose plan differs may be built again.
