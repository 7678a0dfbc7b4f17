-- The definitions of the followed tables. A change to one outdates every plan that names it.
(SELECT concat(count(*), '.', sum(xmin::text::int8)) FROM pg_class WHERE oid = ANY(TABLES)),
(SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = ANY(TABLES) AND attnum > 0),
(SELECT sum(xmin::text::int8) FROM pg_index WHERE indrelid = ANY(TABLES) AND (indisprimary OR indisreplident)),
(SELECT sum(xmin::text::int8) FROM pg_publication_rel WHERE prrelid = ANY(TABLES))
