# A pipelined statement did not run until `Sync` (pg1)

- **Found by:** an outside test of clients.
- **How it showed:** in front of a PostgreSQL, a `COMMIT` sent in psycopg's pipeline mode stayed undone, and kept its locks, while the client did other work.
- **Cause:** the node held a batch until its end, to see whether caches could answer all of it. PostgreSQL runs each message as it arrives.
- **Fix:** once a client has paused for 50 ms after an `Execute`, the node puts a `Flush` there. The pause decides only who answers, never what.
- **Test:** `a_commit_in_a_pipeline_frees_its_locks_without_a_sync`, seen to fail without the fix.
- **Cost:** such a statement starts 50 ms later than in PostgreSQL.
