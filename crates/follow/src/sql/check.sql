-- What else the reading of a followed table's rows rests on, and a role's right to them. No tripwire covers it.
(SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_enum WHERE enumtypid = ANY(ENUMS)),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_seclabel WHERE objoid = ANY(TABLES)),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_publication),
-- Whatever has the name of a table or an enum, and so may hide it, with its schema.
(SELECT concat(count(*), '.', sum(hashtextextended(concat(n.xmin, '.', writer), named.oid::int8)))
 FROM (SELECT oid, xmin, relnamespace FROM pg_class WHERE relname = ANY(NAMES)
    UNION ALL SELECT oid, xmin, typnamespace FROM pg_type
    WHERE typname = ANY(ARRAY(SELECT typname FROM pg_type WHERE oid = ANY(ENUMS)))) AS named (oid, writer, schema)
 JOIN pg_namespace n ON n.oid = schema WHERE NOT pg_is_other_temp_schema(schema)),
(SELECT xmin FROM pg_namespace WHERE oid = 11),
(SELECT sum(hashnameextended(rolname, oid::int8 * 4 + rolsuper::int * 2 + rolinherit::int)) FROM pg_roles),
MEANINGS
