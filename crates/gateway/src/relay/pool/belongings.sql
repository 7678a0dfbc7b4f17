-- Tributary: this session's settings, and whatever ties it to its backend.
-- A client's session is asked this, so it names no operator, and nothing outside pg_catalog.
WITH settings AS MATERIALIZED (
    SELECT name, setting, pg_catalog.texteq(source, 'session') AS is_set FROM pg_catalog.pg_show_all_settings()
    WHERE pg_catalog.texteq(source, 'session') OR pg_catalog.textlike(name, '%.%'))
SELECT 'set', name, setting, '' FROM settings WHERE is_set
UNION ALL SELECT 'custom', n, pg_catalog.current_setting(n, true), ''
    FROM pg_catalog.unnest(ARRAY[$names]::pg_catalog.text[]) n
    WHERE NOT EXISTS (SELECT FROM settings WHERE pg_catalog.texteq(pg_catalog.lower(name), n))
UNION ALL SELECT 'pin', '', '', ''
    WHERE pg_catalog.oidne(pg_catalog.pg_my_temp_schema(), 0)
        OR pg_catalog.textne(COALESCE(pg_catalog.current_setting('idle_session_timeout', true), '0'), '0')
        OR EXISTS (SELECT FROM pg_catalog.pg_listening_channels())
        OR EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)
        OR EXISTS (SELECT FROM pg_catalog.pg_lock_status()
            WHERE pg_catalog.texteq(locktype, 'advisory') AND pg_catalog.int4eq(pid, pg_catalog.pg_backend_pid()))
