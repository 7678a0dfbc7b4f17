-- The rows of the catalogs that define each watched relation. A change to one outdates every plan that names it.
SELECT attrelid, xmin FROM pg_attribute WHERE attrelid = ANY(WATCHED) AND attnum > 0
UNION ALL SELECT indrelid, xmin FROM pg_index WHERE indrelid = ANY(WATCHED)
UNION ALL SELECT ev_class, xmin FROM pg_rewrite WHERE ev_class = ANY(WATCHED)
UNION ALL SELECT polrelid, xmin FROM pg_policy WHERE polrelid = ANY(WATCHED)
UNION ALL SELECT prrelid, xmin FROM pg_publication_rel WHERE prrelid = ANY(WATCHED)
