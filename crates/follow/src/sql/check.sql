-- All that the reading of a followed table's rows rests on, and a role's right to them.
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_class WHERE oid = ANY(TABLES)),
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_enum WHERE enumtypid = ANY(ENUMS)),
(SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = ANY(TABLES) AND attnum > 0),
(SELECT sum(xmin::text::int8) FROM pg_index WHERE indrelid = ANY(TABLES) AND (indisprimary OR indisreplident)),
(SELECT sum(xmin::text::int8) FROM pg_seclabel WHERE objoid = ANY(TABLES)),
(SELECT sum(xmin::text::int8) FROM pg_type WHERE oid = ANY(ENUMS)),
(SELECT sum(xmin::text::int8) FROM pg_publication),
(SELECT sum(xmin::text::int8) FROM pg_publication_rel WHERE prrelid = ANY(TABLES)),
(SELECT xmin FROM pg_namespace WHERE nspname = 'public'),
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_auth_members),
(SELECT string_agg(concat(oid, rolsuper, rolinherit), ',') FROM pg_roles WHERE rolsuper OR NOT rolinherit)
