# A cache from an older version kept its wrong plan

**How it showed.** On a data directory of `cad0be8`, the caches that were already there still gave three of "the best two", pages that overlapped, and
scrambled arrays, although the planner had been mended.

**Cause.** A plan is made once, and stored in the catalog.

**Fix.** The catalog says which planner its caches have been through (`schema/src/plan.rs`). Until that is this one, no cache is read, and every node
plans each cache again (`gateway/src/session/replan.rs`). One whose plan is unchanged stays as it is. Another is remade under its name, and keeps the
sources that it still reads.

**Test.** `sim/tests/sim/ties.rs`, `a_cache_with_an_older_versions_plan_is_planned_again`.

**Cost.** Once, after the upgrade, a remade cache's queries are uncached until its new sources are built. The catalog has one more entry among its
texts, in the same format. A cache that this version could not plan at all keeps its plan, with a warning in the log.
