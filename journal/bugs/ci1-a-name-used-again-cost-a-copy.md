# A column's name that was used again cost a copy of its table (ci1)

**Found by** the history check, in CI: `cache_nodes_in_front_of_postgresql` waited two minutes for a cache to be in use on all five nodes at once.
In the same run, `kept_results_and_migrations` set 49 tokens of the 50 that it needs. The first had shown three times before under load, and was taken for a stalled copy.

**How it showed.** The check adds and drops a column `note` about once a second. Polling `SHOW CACHES` and `pg_stat_activity` showed no stall. Instead each `ADD` began
a new copy, during which the cache was out of use for about a second. The manual says that adding a column needs no copy.

**Cause.** A change was once matched to its columns by their names, so a name that any earlier column had had was reason for a copy. Since fo8 the count of columns proves which they are,
and that guard was left behind. The fix for fo8 also made a second change of the catalog after each migration, at once, and every session waits for a barrier after each such change.

**Fix.** The guard is deleted. That a copy has left its transition goes into the catalog with the next change, or within a second.
Nothing in the check was changed.

**Cost.** A follower that is replaced within a second of a migration copies that table again.

**Test.** `a_name_that_is_used_again_costs_no_copy`.
