-- The published tables of the sender's that a migration's threats lead to. Partitions go with their parents.
WITH RECURSIVE
threats (peril, schema, name, part) AS (VALUES THREATS),
named (peril, part, is_certain, object) AS (
    -- Another session cannot resolve a bare name, unless only one relation has it.
    SELECT peril, part, schema <> '' OR pg_backend_pid() <> BACKEND
            AND NOT EXISTS (SELECT FROM pg_class WHERE relname = c.relname AND oid <> c.oid), CASE peril
        WHEN 'LosesConstraint' THEN (SELECT conindid FROM pg_constraint
            WHERE conrelid = c.oid AND conname = part::name AND contype IN ('p', 'u'))
        ELSE c.oid END
    FROM threats JOIN pg_class c ON relname = name::name JOIN pg_namespace n ON n.oid = relnamespace
    WHERE schema IN ('', nspname)
    UNION SELECT peril, part, is_certain, inhrelid FROM named JOIN pg_inherits ON inhparent = object),
doomed (catalog, object, number) AS (
    SELECT it.*, 0 FROM threats, LATERAL (
        SELECT tableoid, oid FROM pg_type WHERE typname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_collation WHERE collname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_extension WHERE extname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE nspname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_opclass WHERE opcname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_opfamily WHERE opfname = name::name
        UNION ALL SELECT tableoid, oid FROM pg_proc WHERE proname = name::name) it
    WHERE peril = 'Cascade'
    UNION SELECT classid, objid, objsubid FROM doomed
        JOIN pg_depend ON (refclassid, refobjid) = (catalog, object) AND number IN (0, refobjsubid))
SELECT c.oid, c.oid::regclass, pg_has_role(pubowner, 'USAGE'), c.oid IN (LOCKED AND pid = BACKEND)
    OR p.oid IN (SELECT objid FROM pg_locks WHERE pid = BACKEND AND classid = 'pg_publication'::regclass), is_certain IS TRUE
FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN pg_index ON indrelid = c.oid AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
CROSS JOIN LATERAL (SELECT bool_or(is_certain) FROM named WHERE CASE peril
        WHEN 'Unfitted' THEN object = c.oid
        -- If a later statement needs it gone, and it is locked by then, this sender may have no way to have that done.
        WHEN 'Locked' THEN object = c.oid AND NOT pg_has_role(pubowner, 'USAGE') AND NOT OWNS_ALL
        WHEN 'GainsGenerated' THEN object = c.oid AND relreplident = 'f'
            AND current_setting('server_version_num')::int >= 180000
        WHEN 'LosesColumn' THEN object = c.oid AND EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = part::name AND attnum = ANY (indkey))
        ELSE object = indexrelid END) hits (is_certain)
WHERE pubname = 'SLOT' AND CASE WHEN is_certain IS NOT NULL OR 'Unknown' IN (SELECT peril FROM threats)
    OR 'KeyLost' IN (SELECT peril FROM threats) AND relreplident <> 'f' AND (indisvalid AND indimmediate) IS NOT TRUE
    OR EXISTS (SELECT FROM doomed WHERE catalog = c.tableoid
        AND (object = indexrelid OR object = c.oid AND number = ANY (indkey)))
    THEN OWNS_IT END
