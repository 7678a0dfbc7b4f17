# up1: a cache that is now refused cost the whole backup

**Who found it.** An outside test of the operator's tools.

**How it showed.** `6b053e90` had accepted a cache with `now()` in a `LEFT JOIN`. The upgraded cluster served it and took backups, but `check-backup` and `restore` refused them all.

**Cause.** A restore made each cache as `CREATE CACHE` does, and failed if that did.

**Fix.** It keeps such a cache as a node does, with only its exact plan (`restore_cache`). A cache that cannot be planned at all is left out, and both commands name it.

**Test.** `no_cache_that_would_now_be_refused_costs_the_backup`, in `backup`.

**Cost.** Each command plans the caches once more.
