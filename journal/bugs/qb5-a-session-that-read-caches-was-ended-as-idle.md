# A session that read caches was ended as idle (qb5)

- **Found by:** an outside test of clients.
- **How it showed:** `idle_session_timeout` ended a session up to a second early, and one of under a second even while it read without pause.
- **Cause:** outside a transaction, PostgreSQL heard from such a session only once a second.
- **Fix:** a session with that timeout sends PostgreSQL an empty batch before a cached read, once it has been unheard for a hundredth of the timeout, or 10 ms if that is more.
- **Test:** `a_session_that_reads_caches_is_not_idle`.
- **Cost:** those round trips, if the timeout is under 100 s. The session can still end early by that hundredth, or by a second if the timeout is longer.
