-- The small catalogs that can change what any query means.
(SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_extension),
(SELECT concat(count(*), '.', sum(hashtextextended(xmin::text, 0))) FROM pg_cast WHERE xmin <> 1),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_aggregate WHERE xmin <> 1),
(SELECT sum(hashtextextended(xmin::text, 0)) FROM pg_type WHERE oid < 10000 AND xmin <> 1),
(SELECT xmin FROM pg_database WHERE datname = current_database())
