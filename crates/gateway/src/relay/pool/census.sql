-- Tributary: what this login came to, and how full the server is.
-- A client's session is asked this, so it names no operator, and nothing outside pg_catalog.
SELECT ROW(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), a.usesysid, a.datid,
        pg_catalog.current_setting('is_superuser'),
        ARRAY(SELECT s::pg_catalog.text FROM pg_catalog.pg_db_role_setting s
            WHERE pg_catalog.oideq(setrole, 0) OR pg_catalog.oideq(setrole, a.usesysid)))::pg_catalog.text,
    pg_catalog.int4mi(pg_catalog.current_setting('max_connections')::pg_catalog.int4, pg_catalog.int4pl(
        pg_catalog.current_setting('superuser_reserved_connections')::pg_catalog.int4,
        COALESCE(pg_catalog.current_setting('reserved_connections', true)::pg_catalog.int4, 0))),
    (SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_get_activity(NULL)
        WHERE datid IS NOT NULL AND usesysid IS NOT NULL)
FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid()) a
-- A trigger on logins may have left anything in the session.
WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE pg_catalog.nameeq(evtevent, 'login'))
    -- A session's state is moved as UTF-8.
    AND pg_catalog.nameeq(pg_catalog.pg_client_encoding(), 'UTF8') AND pg_catalog.nameeq(pg_catalog.getdatabaseencoding(), 'UTF8')
    -- PostgreSQL would end shared backends, and not the sessions that are idle.
    AND pg_catalog.texteq(COALESCE(pg_catalog.current_setting('idle_session_timeout', true), '0'), '0')
