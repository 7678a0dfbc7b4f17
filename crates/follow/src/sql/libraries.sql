-- The libraries that a session has loaded, and those that an administrator has vouched for, as lists.
-- A role may not be allowed to see what is preloaded, but a library shows itself by its own settings too.
-- A client's session is asked this, so it names no operator, and nothing outside pg_catalog.
SELECT 'library', CASE WHEN pg_catalog.textlike(name, '%.%') THEN pg_catalog.split_part(name, '.', 1) ELSE setting END
FROM pg_catalog.pg_show_all_settings()
WHERE pg_catalog.textlike(name, '%.%') OR pg_catalog.textlike(name, '%preload_libraries')
UNION
SELECT CASE WHEN pg_catalog.starts_with(entry, 'tributary') THEN 'vouched' ELSE 'library' END,
    pg_catalog.split_part(entry, '=', 2)
FROM pg_catalog.pg_db_role_setting
    LEFT JOIN pg_catalog.pg_database d ON pg_catalog.oideq(d.oid, setdatabase), pg_catalog.unnest(setconfig) AS entry
WHERE pg_catalog.nameeq(COALESCE(datname, pg_catalog.current_database()), pg_catalog.current_database())
    AND (pg_catalog.oideq(setrole, 0) AND pg_catalog.starts_with(entry, 'tributary.harmless_extensions=')
        OR (pg_catalog.oideq(setrole, 0) OR pg_catalog.nameeq(pg_catalog.pg_get_userbyid(setrole), session_user))
            AND pg_catalog.starts_with(entry, 'session_preload_libraries='))
