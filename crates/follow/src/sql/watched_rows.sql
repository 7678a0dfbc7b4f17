-- The rows of the catalogs that define each watched relation.
SELECT attrelid, xmin FROM pg_attribute WHERE attrelid = ANY(WATCHED) AND attnum > 0
UNION ALL SELECT indrelid, xmin FROM pg_index WHERE indrelid = ANY(WATCHED)
UNION ALL SELECT ev_class, xmin FROM pg_rewrite WHERE ev_class = ANY(WATCHED)
UNION ALL SELECT polrelid, xmin FROM pg_policy WHERE polrelid = ANY(WATCHED)
UNION ALL SELECT prrelid, xmin FROM pg_publication_rel WHERE prrelid = ANY(WATCHED)
-- Its own, those of its name, which may hide it, its children and its labels.
UNION ALL SELECT c.oid, namesake.xmin
FROM pg_class c, LATERAL (SELECT xmin FROM pg_class WHERE relname = c.relname AND relpersistence <> 't' OFFSET 0) namesake
WHERE c.oid = ANY(WATCHED)
UNION ALL SELECT inhparent, xmin FROM pg_inherits WHERE inhparent = ANY(WATCHED)
UNION ALL SELECT objoid, xmin FROM pg_seclabel WHERE objoid = ANY(WATCHED)
