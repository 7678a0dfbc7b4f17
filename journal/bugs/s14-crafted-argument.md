# A crafted argument was answered with another key's rows

**How it showed.** A search string, chosen to have the hash of another user's key, returned that user's messages. If the two caches differed in width,
the node aborted.

**Cause.** A key's hash has no secret. `Key` lacked the cache's id, so one string in two caches could share a fill or a forwarded read. A parked
result was found by the hash alone, as was a key that had been too large to fill.

**Fix.** `Key` holds the cache (`view/src/resident/mod.rs`), and all of those compare whole keys. The other uses of the hash choose an owner, count reads,
wake or evict, so a collision there costs work only. Of two keys with one hash, still only one can be resident.

**Test.** `view/src/maintain/races.rs`, `a_key_is_not_given_the_result_of_another_with_its_hash`, and `view/src/cache/oversized.rs`,
`only_a_key_that_was_too_large_is_paused_and_not_for_good`, whose keys now share a hash.
