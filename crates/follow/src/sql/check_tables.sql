-- The definitions of the followed tables. A change to one outdates every plan that names it.
(SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_class WHERE oid = ANY(TABLES)),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_attribute WHERE attrelid = ANY(TABLES) AND attnum > 0),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_index WHERE indrelid = ANY(TABLES) AND (indisprimary OR indisreplident)),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_publication_rel WHERE prrelid = ANY(TABLES))
