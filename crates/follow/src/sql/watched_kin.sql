-- The other rows that bear on it: its own, those of its name, which may hide it, its children and its labels.
SELECT c.oid, namesake.xmin
FROM pg_class c, LATERAL (SELECT xmin FROM pg_class WHERE relname = c.relname AND relpersistence <> 't' OFFSET 0) namesake
WHERE c.oid = ANY(WATCHED)
UNION ALL SELECT inhparent, xmin FROM pg_inherits WHERE inhparent = ANY(WATCHED)
UNION ALL SELECT objoid, xmin FROM pg_seclabel WHERE objoid = ANY(WATCHED)
