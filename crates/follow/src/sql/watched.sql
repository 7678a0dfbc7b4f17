-- A survey of the watched relations, as JSON.
SELECT json_build_object('meanings', INCARNATION || md5(concat_ws('|', SHARED)),
    'roster', (SELECT coalesce(json_object_agg(key, description), '{}') FROM (
            SELECT 'role', oid, rolname, concat(rolsuper, rolinherit, rolbypassrls,
                (SELECT sum(hashtextextended(xmin::text, roleid::int8)) FROM pg_auth_members WHERE member = r.oid)) FROM pg_roles r
            UNION ALL SELECT 'schema', oid, nspname, xmin::text FROM pg_namespace WHERE nspname NOT LIKE 'pg\_t%'
        ) AS known (kind, oid, name, traits), concat_ws(' ', oid, traits, name) description,
        unnest(ARRAY[concat(kind, oid), concat(kind, ' ', name)]) key WHERE WATCHED <> '{}'),
    'relations',
    coalesce(json_object_agg(c.oid, json_build_object(
        'schema', nspname, 'name', relname, 'stamp', stamp, 'membership', member.oid::int8,
        'has_rows', relkind = 'r',
        'obstacle', CASE
            WHEN c.oid < 16384 OR relkind NOT IN ('r', 'p', 'v') OR relpersistence <> 'p' OR relam NOT IN (0, 2) THEN
                'it is not an ordinary, logged table or a view'
            WHEN EXISTS (SELECT FROM pg_seclabel WHERE (classoid, objoid) = ('pg_class'::regclass, c.oid)) THEN
                'it or one of its columns has a security label'
            WHEN relkind <> 'r' THEN NULL
            WHEN NOT is_keyed THEN 'it has no key; give it one, or REPLICA IDENTITY FULL'
            WHEN to_jsonb(member) ->> 'prqual' IS NOT NULL OR to_jsonb(member) ->> 'prattrs' IS NOT NULL THEN
                'only part of it is published'
            WHEN member.oid IS NULL AND NOT pg_has_role(relowner, 'USAGE') THEN
                format('Tributary may not publish it; run GRANT %s TO %I', relowner::regrole, current_user)
        END)), '{}'))
FROM (SELECT relation, concat(count(*), '.', sum(hashtextextended(writer::text, 0))) AS stamp FROM DEFINING GROUP BY 1) stamps
JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
CROSS JOIN LATERAL (SELECT KEYED) keys (is_keyed)
LEFT JOIN pg_publication_rel member
    ON prrelid = c.oid AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = $2)
