# A question that PostgreSQL refused was asked at each read (ke25)

- **Found by:** an outside review of kept results.
- **How it showed:** where `pg_database` was hidden, each read logged an error of 5 kB.
- **Cause:** a failed vetting was not remembered.
- **Fix:** the node relays that login's queries for a second, and then for twice as long each time, up to ten minutes. A study that is refused a catalog is not repeated for ten minutes.
- **Test:** `a_question_that_postgresql_refuses_is_not_asked_at_each_read`.
- **Cost:** once the right is granted, hits can take as long to return as it had been missing, up to ten minutes.
