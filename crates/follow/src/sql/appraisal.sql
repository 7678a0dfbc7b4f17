-- For each table that is named in $1: its rows, its bytes, and how many of its rows have ever been changed.
-- Measuring one takes a lock, so one that a migration has locked goes by its statistics.
SELECT relname, greatest(reltuples::int8, pg_stat_get_live_tuples(oid)),
    CASE WHEN oid IN (SELECT relation FROM pg_locks WHERE mode = 'AccessExclusiveLock')
        THEN relpages * 8192::int8 ELSE pg_table_size(oid) END,
    pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid)
FROM pg_class WHERE relname = ANY($1) AND relnamespace = to_regnamespace('public')
