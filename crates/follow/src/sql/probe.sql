-- The columns of a probe. A row of a catalog gets a new xmin whenever DDL changes it, but not when
-- VACUUM does. Tables and types of other schemas count too, since one of the same name may hide ours.
-- Each xmin is hashed before it is added, since 100 + 102 is also 101 + 101.
pg_current_snapshot(),
pg_current_wal_insert_lsn(),
pg_current_wal_flush_lsn(),
(SELECT concat(oid, '.', xmin) FROM pg_publication WHERE pubname = $2),
INCARNATION || '/' || md5(concat_ws('|',
    (SELECT string_agg(concat_ws('.', c.oid, c.xmin,
        (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
        (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_seclabel WHERE objoid = c.oid),
        (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_index
         WHERE indrelid = c.oid AND (indisprimary OR indisreplident))), ',' ORDER BY c.oid)
     FROM pg_class c WHERE (relname = ANY($1) AND relnamespace = to_regnamespace('public') OR oid = ANY(ARRAY(
         SELECT prrelid FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = $2))))),
    (SELECT concat(count(*), '.', sum(hashoidextended(oid, relnamespace::int8) # hashname(relname))) FROM pg_class
     WHERE relname = ANY($1) AND relpersistence <> 't'),
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_namespace WHERE nspname NOT LIKE 'pg\_t%'),
    (SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_type WHERE NOT pg_is_other_temp_schema(typnamespace)
     AND typname = ANY(ARRAY(SELECT typname FROM pg_type WHERE oid = ANY(ARRAY(SELECT enumtypid FROM pg_enum))))),
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_publication_rel),
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_db_role_setting),
    CASE WHEN pg_has_role('pg_read_all_settings', 'USAGE') THEN current_setting('session_preload_libraries') END,
    (SELECT string_agg(concat(oid, rolname, rolsuper, rolinherit, rolbypassrls), ',' ORDER BY oid) FROM pg_roles),
    (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_auth_members),
    -- A reload can change any session's settings.
    pg_conf_load_time(),
    WATCHED,
    CODE,
    MEANINGS))
    || '/' || (SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_enum)
