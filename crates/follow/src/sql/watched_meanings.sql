-- What else can change a kept result, beyond what can change a native cache's.
(SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM (
    SELECT xmin FROM pg_enum
    UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0
    UNION ALL SELECT xmin FROM pg_type
        WHERE typname = ANY(ARRAY(SELECT typname FROM pg_type WHERE oid = ANY(ARRAY(SELECT enumtypid FROM pg_enum))))
    UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384
    UNION ALL SELECT xmin FROM pg_ts_config
    UNION ALL SELECT xmin FROM pg_ts_config_map
    UNION ALL SELECT xmin FROM pg_ts_dict) AS others)
