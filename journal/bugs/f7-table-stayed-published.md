# A table stayed published after DROP CACHE

**How it showed.** `SET UNLOGGED`, or dropping a key and updating, failed just after `DROP CACHE`. A table of another owner stayed
published for good, and once it lost its key, every update failed.

**Cause.** `DROP CACHE` did not wait for the follower, which also left alone any table that it could not publish again.

**Fix.** `DROP CACHE` takes tables that no cache needs out of the publication itself, whoever owns them, waiting three seconds for
a lock and warning if that fails. The follower watches every published table, and takes out one of any owner whose updates
PostgreSQL would refuse.

**Test.** `crates/tributary/tests/process/follow/harmless.rs`, `a_table_is_unpublished_when_its_last_cache_has_been_dropped`.

**Cost.** A table that an administrator published by hand has to be published again if its last cache is dropped and another is
made.
