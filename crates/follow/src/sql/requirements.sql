-- What a server lacks, each with its remedy. $1 is the name of the slot and of the publication.
SELECT kind, text FROM (VALUES
    ('fault', current_setting('server_version_num')::int < 130000,
        'It is older than version 13.'),
    ('fault', pg_is_in_recovery(),
        'It is a standby. Follow the primary.'),
    ('fault', current_setting('server_encoding') <> 'UTF8',
        'The database''s encoding is not UTF8.'),
    ('fault', current_setting('wal_level') <> 'logical',
        E'wal_level is not logical. Run this, and restart it:\n    ALTER SYSTEM SET wal_level = logical;'),
    ('fault', NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)
            AND (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int,
        format(E'It has no free replication slot. Run this, and restart it:\n    ALTER SYSTEM SET max_replication_slots = %s;',
            current_setting('max_replication_slots')::int + 4)),
    ('fault', (SELECT count(*) FROM pg_stat_replication WHERE application_name <> 'tributary') + 2
            > current_setting('max_wal_senders')::int,
        format(E'It has too few WAL senders. Run this, and restart it:\n    ALTER SYSTEM SET max_wal_senders = %s;',
            current_setting('max_wal_senders')::int + 4)),
    -- Hosted services grant this through a role of their own, which the login that follows tests.
    ('fault', NOT EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND (rolreplication OR rolsuper))
            AND NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'MEMBER')),
        format(E'The role may not replicate:\n    ALTER ROLE %I REPLICATION;', current_user)),
    ('fault', NOT has_database_privilege(current_database(), 'CREATE')
            AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $1),
        format(E'The role may not make a publication:\n    GRANT CREATE ON DATABASE %I TO %I;', current_database(), current_user)),
    ('unowned', EXISTS (SELECT FROM pg_publication WHERE pubname = $1 AND NOT pg_has_role(pubowner, 'USAGE')),
        format(E'The role could not take a table out of the publication:\n    ALTER PUBLICATION %I OWNER TO %I;', $1, current_user)),
    ('fault', NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE')),
        format(E'The role may not use PL/pgSQL:\n    CREATE EXTENSION IF NOT EXISTS plpgsql; GRANT USAGE ON LANGUAGE plpgsql TO %I;', current_user)),
    ('unlimited', current_setting('max_slot_wal_keep_size', true) = '-1',
        E'While Tributary is down, PostgreSQL would keep its log without limit, and could fill its disk. To bound that:\n    ALTER SYSTEM SET max_slot_wal_keep_size = ''10GB''; SELECT pg_reload_conf();'),
    ('advice', NOT pg_has_role('pg_read_all_settings', 'USAGE'),
        format(E'The role cannot see whether a preloaded library changes queries. Until it can, caches answer only the roles that can:\n    GRANT pg_read_all_settings TO %I;', current_user))
) checks (kind, applies, text) WHERE applies
UNION ALL
SELECT 'fault', format(E'The role may not make PostgreSQL flush its log:\n    GRANT EXECUTE ON FUNCTION %s TO %I;',
    oid::regprocedure, current_user)
FROM pg_proc WHERE proname = 'pg_logical_emit_message' AND pronamespace = 11 AND proargtypes[2] = 25
    AND NOT has_function_privilege(oid, 'EXECUTE')
UNION ALL
SELECT DISTINCT 'advice', format(E'The tables of %s cannot be cached until the role may publish them:\n    GRANT %1$s TO %I;',
    relowner::regrole, current_user)
FROM pg_class WHERE relkind = 'r' AND relnamespace = to_regnamespace('public') AND NOT pg_has_role(relowner, 'USAGE')
