# A second error hid PostgreSQL's (qb4)

- **Found by:** an outside test of clients.
- **How it showed:** when PostgreSQL ended a session in mid-statement, the client got its `57P01` and then our `08006`. asyncpg reports the last.
- **Cause:** a fatal error counted as PostgreSQL's last words only in an idle session.
- **Fix:** any does.
- **Test:** `a_session_that_is_ended_in_mid_statement_gets_only_postgresqls_error`.
- **Cost:** none.
