-- The rows of the catalogs that no tripwire covers, as far as they can change an answer or a role's right to it.
-- One aggregate for each would cost more than all the scans.
hash_array_extended(ARRAY(
    SELECT xmin FROM pg_publication
    UNION ALL SELECT xmin FROM pg_seclabel
    UNION ALL SELECT xmin FROM pg_db_role_setting
    UNION ALL SELECT xmin FROM pg_auth_members
    UNION ALL SELECT xmin FROM pg_extension
    UNION ALL SELECT xmin FROM pg_database WHERE datname = current_database()
    UNION ALL SELECT xmin FROM pg_cast WHERE xmin <> 1
    UNION ALL SELECT xmin FROM pg_aggregate WHERE xmin <> 1
    -- Any type may take the name of an enum. One that has a relation trips a wire.
    UNION ALL SELECT xmin FROM pg_type WHERE xmin <> 1 AND (oid < 10000 OR typrelid = 0 AND (IS_WATCHING OR ENUMS <> '{}'))
    UNION ALL SELECT xmin FROM pg_enum WHERE IS_WATCHING OR ENUMS <> '{}' AND enumtypid = ANY(ENUMS)
    UNION ALL SELECT xmin FROM pg_collation WHERE IS_WATCHING AND oid >= 16384
    UNION ALL SELECT xmin FROM pg_ts_dict WHERE IS_WATCHING), 0),
(SELECT sum(hashnameextended(rolname, oid::int8 * 8 + rolsuper::int * 4 + rolinherit::int * 2 + rolbypassrls::int)) FROM pg_roles),
-- Unless $1: how many locks there are, and who holds which transaction's id.
(SELECT concat_ws(' ', count(*), string_agg(concat(virtualtransaction, '=', transactionid), ' ')
    FILTER (WHERE transactionid IS NOT NULL AND mode = 'ExclusiveLock')) FROM pg_locks WHERE NOT $1),
pg_current_wal_flush_lsn(),
-- A backend takes in news of the catalogs when it gets a lock, as on a table that does not exist.
pg_relation_is_updatable(1, false)
