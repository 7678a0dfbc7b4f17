# A watch denied that its cache existed

**Who found it.** An outside review of the manual's admitted limits.

**How it showed.** `WATCH CACHE` of a cache whose query is always relayed got `42704`, as for a dropped one.

**Cause.** The name was looked up only among the caches that are in use.

**Fix.** One that is out of use is refused with `0A000`, and the reason that `SHOW CACHES` gives.

**Test.** `crates/tributary/tests/process/follow/statements.rs`: `a_watch_of_a_cache_that_is_out_of_use_is_refused_as_such`.

**Cost.** None.
