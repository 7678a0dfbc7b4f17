-- Each is maintained under random writes and compared with recomputation. Every parameter is a
-- small integer or a list of them, and every LIMIT follows an order without ties.
CREATE TABLE a (id int PRIMARY KEY, x int, y int, z numeric);
CREATE TABLE b (a int, id int, x int, y bigint, PRIMARY KEY (a, id));
CREATE TABLE c (p int, q int, x int, PRIMARY KEY (p, q));
CREATE TABLE d (id int PRIMARY KEY, k int, s smallint, x int, y bigint);

-- Filters and projections
SELECT x + y, z FROM a WHERE id = $1;
SELECT id FROM a WHERE x = $1 AND y > 1;
SELECT id, x FROM b WHERE a = $1 AND x = $2;
SELECT id FROM a WHERE x + y > $1;
SELECT a, id FROM b WHERE x = ANY($1);
SELECT id, x FROM b WHERE a = $1 AND id = ANY($2);
SELECT id FROM b WHERE a = $1 AND id BETWEEN $2 AND $3;
SELECT a, id FROM b WHERE x = $1 AND y < $2;
SELECT 7, $1::int;

-- Joins
SELECT b.id, a.x FROM b JOIN a ON a.id = b.x WHERE b.a = $1;
SELECT b.id, a.x, 1 FROM b LEFT JOIN a ON a.id = b.x WHERE b.a = $1;
SELECT b.id, a.x FROM b LEFT JOIN a ON a.id = b.x AND a.y > b.y WHERE b.a = $1;
SELECT b.id FROM b LEFT JOIN a ON a.id = b.x WHERE b.a = $1 AND a.id IS NULL;
SELECT b.a, b.id FROM b LEFT JOIN a ON a.id = b.x WHERE a.y = $1;
SELECT l.id, r.id FROM a l JOIN a r ON r.x = l.y WHERE l.x = $1;
SELECT l.q, r.q FROM c l JOIN c r ON r.p = l.q WHERE l.p = $1 AND r.x = $2;
SELECT a.id, c.q FROM a JOIN c ON c.x < a.x WHERE a.y = $1 AND c.p = $2;
SELECT a.id, d.k FROM a LEFT JOIN (SELECT p, coalesce(x, 9) AS k FROM c) d ON d.p = a.x WHERE a.y = $1;
SELECT a.id, d.x FROM a LEFT JOIN (SELECT c.p, b.x FROM c JOIN b ON b.a = c.q) d ON d.p = a.id WHERE a.x = $1;
SELECT b.id, m.x, n.y FROM b LEFT JOIN a m ON m.id = b.x LEFT JOIN a n ON n.id = m.x WHERE b.a = $1;
SELECT a.id, c.q FROM a FULL JOIN c ON c.p = a.x;

-- Aggregates
SELECT count(*) FROM b WHERE a = $1;
SELECT count(*), count(x), sum(x), sum(y), avg(y) FROM b WHERE a = $1;
SELECT count(*), sum(y) FROM b WHERE x = $1;
SELECT count(*) FROM b;
SELECT x, count(*) FILTER (WHERE y > 1), sum(y) FILTER (WHERE id < 3) FROM b GROUP BY x;
SELECT x, count(*) FROM b WHERE a = $1 GROUP BY x HAVING count(*) > 1;
SELECT a, count(*) FROM b WHERE a = ANY($1) GROUP BY a;
SELECT count(*), sum(x) FROM b WHERE a = ANY($1);
SELECT min(x), max(y), count(*) FROM b WHERE a = $1;
SELECT max(id) FROM a;
SELECT x, min(y), max(y), sum(z), avg(z), count(DISTINCT y), sum(DISTINCT y) FROM a GROUP BY x;
SELECT sum(x * y), array_agg(id ORDER BY id), bool_or(x > 2) FROM b WHERE a = $1;
SELECT DISTINCT x FROM b WHERE a = $1;
SELECT DISTINCT a.y FROM b JOIN a ON a.id = b.x WHERE b.a = $1;
SELECT DISTINCT ON (x) x, id FROM b WHERE a = $1 ORDER BY x, y DESC, id;
SELECT a.id, count(*), count(b.x), max(b.y) FROM a LEFT JOIN b ON b.a = a.id WHERE a.x = $1 GROUP BY a.id;
SELECT a.id, count(*), sum(b.y) FROM a JOIN b ON b.x = a.id WHERE a.y = $1 GROUP BY a.id;
SELECT a.x, count(*) FROM a JOIN b ON b.a = a.id WHERE a.y = $1 GROUP BY a.x;
SELECT n, count(*) FROM (SELECT a, count(*) AS n FROM b GROUP BY a) d GROUP BY n;

-- Rankings
SELECT id, x FROM b WHERE a = $1 ORDER BY id DESC LIMIT 2;
SELECT a, id FROM b ORDER BY x DESC NULLS LAST, a, id LIMIT 3;
SELECT a, id FROM b WHERE x = $1 ORDER BY y, a DESC, id LIMIT $2 OFFSET $3;
SELECT a, id FROM b WHERE (x, a, id) < ($1, $2, $3) ORDER BY x DESC, a DESC, id DESC LIMIT 2;
SELECT a, id FROM b WHERE x >= $1 ORDER BY x, a, id LIMIT 2;
SELECT b.a, b.id, a.x FROM b JOIN a ON a.id = b.x AND a.y > 2 ORDER BY b.y, b.a, b.id LIMIT 2;
SELECT b.a, b.id, a.y, coalesce(n.n, 0) FROM c JOIN b ON b.x = c.q LEFT JOIN a ON a.id = b.x
    LEFT JOIN (SELECT p, count(*) AS n FROM c GROUP BY p) n ON n.p = b.a
    WHERE c.p = $1 ORDER BY b.y DESC, b.a, b.id LIMIT 2;
SELECT a, id FROM b WHERE x IN (SELECT q FROM c WHERE p = $1) ORDER BY y, a, id LIMIT 2;
SELECT a, id FROM b WHERE x = ANY($1) ORDER BY y, a, id LIMIT 1;
SELECT a, id FROM b WHERE a = ANY($1) ORDER BY a, id LIMIT 2;
SELECT b.a, b.id FROM c JOIN b ON b.x = c.q WHERE c.p = $1 ORDER BY b.x DESC, b.a, b.id LIMIT 2;
SELECT a.id, count(b.id) AS n FROM a LEFT JOIN b ON b.a = a.id GROUP BY a.id ORDER BY n DESC, a.id LIMIT 1;
SELECT a.id, sum(b.x) AS n FROM a JOIN b ON b.a = a.id WHERE a.x = $1 GROUP BY a.id ORDER BY n, a.id LIMIT 2;
SELECT a, count(*) FROM b GROUP BY a ORDER BY 2 DESC, a LIMIT 1;
SELECT x, count(*) FROM b GROUP BY x ORDER BY 2 DESC, x LIMIT 2;
SELECT y, count(*) FROM b GROUP BY y ORDER BY y DESC LIMIT 1;
SELECT b.a, b.id FROM b JOIN a ON a.id = b.a ORDER BY a.x, b.y, b.a, b.id LIMIT 2;
SELECT d.id, a.x FROM (SELECT id, x FROM b WHERE a = $1 ORDER BY y, id LIMIT 2) d JOIN a ON a.id = d.x;
SELECT a.id, d.id FROM a, LATERAL (SELECT id FROM b WHERE b.a = a.id ORDER BY x, id LIMIT 1) d WHERE a.x = $1;

-- Subqueries and unions
SELECT id FROM a WHERE x = $1 AND EXISTS (SELECT FROM b WHERE b.x = a.id AND b.y > a.y);
SELECT id FROM a WHERE x = $1 AND NOT EXISTS (SELECT FROM c WHERE p = a.id AND q = $2);
SELECT id FROM a WHERE y = $1 AND x NOT IN (SELECT x FROM b WHERE b.a = $2);
SELECT id, (SELECT count(*) FROM b WHERE b.a = a.id), (SELECT x FROM c WHERE p = a.x AND q = a.y) FROM a ORDER BY id LIMIT 3;
SELECT id FROM a WHERE x = (SELECT max(x) FROM a);
SELECT id, (SELECT x FROM b WHERE b.a = a.id AND b.y = 0) FROM a WHERE id = $1;
SELECT x FROM a WHERE y = $1 UNION ALL SELECT x FROM b WHERE a = $1;
SELECT u.x FROM (SELECT x, y FROM a UNION SELECT p, q FROM c) u WHERE u.y = $1;
SELECT a, id FROM b WHERE (x = $1 AND y = $2) OR (x = $2 AND y = $1) ORDER BY id, a LIMIT 2;
SELECT b.id, a.y FROM b JOIN a ON a.id = b.a WHERE b.x = $1 OR b.y = ANY($2);
SELECT a, id FROM b WHERE x = (SELECT y FROM a WHERE id = $1) ORDER BY y, a, id LIMIT 2;
SELECT x FROM a EXCEPT SELECT x FROM b WHERE a = $1;
WITH d AS (SELECT a, count(*) AS n FROM b GROUP BY a) SELECT l.n, r.n FROM d l, d r WHERE l.a = $1 AND r.a = l.n;

-- What is pushed down through joins
SELECT sum(b.y), count(*), avg(b.x), min(b.y) FROM a JOIN b ON b.a = a.id WHERE a.x = $1;
SELECT a.y, sum(b.y), count(*), count(b.x) FROM a LEFT JOIN b ON b.x = a.id WHERE a.x = $1 GROUP BY a.y;
SELECT count(*), sum(CASE WHEN b.y > 1 THEN 1 ELSE 2 END) FROM c LEFT JOIN b ON b.a = c.q WHERE c.p = $1;
SELECT b.x, count(*) FROM a JOIN b ON b.a = a.id WHERE a.x = $1 GROUP BY b.x;
SELECT c.q, count(b.id) FROM c LEFT JOIN b ON b.a = c.q AND b.y > c.x WHERE c.p = $1 GROUP BY c.q;
SELECT count(*) FROM c JOIN b ON b.a = c.q AND b.y > c.x WHERE c.p = $1;
SELECT count(*) FROM a l JOIN a r ON r.x = l.x AND r.y > l.y WHERE l.id = $1;
SELECT c.q, b.id FROM c LEFT JOIN b ON b.y BETWEEN c.x AND c.q WHERE c.p = $1;
SELECT c.q, b.id FROM c LEFT JOIN b ON b.y <> c.x WHERE c.p = $1;
SELECT a.id, max(b.id) FROM a LEFT JOIN b ON b.a = a.x AND b.id % 3 = a.y WHERE a.id = $1 GROUP BY a.id;
SELECT a.id, array_agg(c.x ORDER BY c.x), count(*) FROM a LEFT JOIN b ON b.a = a.id LEFT JOIN c ON c.p = b.x
    WHERE a.x = $1 GROUP BY a.id ORDER BY a.y, a.id LIMIT 2;
SELECT a.id, array_agg(b.x ORDER BY b.id), sum(b.x * a.y), bool_or(b.id IS NULL) FROM a LEFT JOIN b ON b.a = a.id
    WHERE a.x = $1 GROUP BY a.id;
SELECT a.id, count(DISTINCT b.id), count(DISTINCT c.q), max(c.x) FROM a LEFT JOIN b ON b.a = a.id LEFT JOIN c ON c.p = a.id
    WHERE a.x = $1 GROUP BY a.id;
SELECT DISTINCT a.id, a.y FROM a JOIN c ON c.p = a.id WHERE c.q = $1 ORDER BY a.y, a.id LIMIT 2;
SELECT DISTINCT a.id, a.y FROM a JOIN b ON b.a = a.id WHERE a.x = $1 ORDER BY a.y, a.id LIMIT 2;
SELECT a, max(y), min(x), count(*) FROM b WHERE a = ANY($1) GROUP BY a;
SELECT DISTINCT ON (x) x, a, id FROM b WHERE x = ANY($1) ORDER BY x, y DESC, a, id;
SELECT count(*), sum(y), bool_or(y > 2), bool_and(y > 0) FROM b WHERE a = $1 AND x <> $2;
SELECT EXISTS (SELECT FROM a JOIN b ON b.a = a.x JOIN c ON c.p = b.x WHERE a.id = $1);
SELECT id FROM a WHERE id NOT IN (SELECT q FROM c WHERE p = $1) ORDER BY y, id LIMIT 2;
SELECT id FROM a WHERE x = $1 OR y IN (SELECT x FROM c WHERE p = $1);
SELECT a, id FROM b WHERE a IN (SELECT id FROM a WHERE id = $1 OR x = $1) ORDER BY y, a, id LIMIT 2;
SELECT a, id FROM b WHERE x = $1 OR y = $1 ORDER BY id, a LIMIT 2 OFFSET $2;
SELECT a, id FROM b ORDER BY x - y DESC, a, id LIMIT 3;
SELECT a, id FROM b WHERE a = $1 ORDER BY id / x, id LIMIT 1;
SELECT sum(round(z, 2)::numeric(9, 2)), sum(DISTINCT z), avg(DISTINCT y) FROM a WHERE x = $1;

-- Joins that are presumed, first rows in cells, and rival orders
SELECT b.id, a.x FROM b JOIN a ON a.id = b.x WHERE b.a = $1 ORDER BY b.id DESC LIMIT 2 OFFSET $2;
SELECT b.id, m.x, n.y FROM b JOIN a m ON m.id = b.x JOIN a n ON n.id = b.y WHERE b.a = $1 ORDER BY b.id LIMIT 2;
SELECT b.a, b.id, a.z FROM b JOIN a ON a.id = b.x WHERE b.a = $1 OR b.y = $1 ORDER BY b.id, b.a LIMIT 2;
SELECT id, EXISTS (SELECT FROM b WHERE b.x = a.id), (SELECT max(y) FROM b WHERE b.a = a.id) FROM a WHERE x = $1;
SELECT a.id, d.n, d.y FROM a LEFT JOIN LATERAL (SELECT coalesce(x, 7) AS n, y FROM b WHERE b.a = a.id ORDER BY y DESC, id LIMIT 1) d
    ON true WHERE a.x = $1;
SELECT a.id FROM a JOIN c ON c.q = a.id WHERE c.x = $1 ORDER BY a.y, a.id LIMIT 1;
SELECT id FROM a WHERE x = $1 AND id IN (SELECT x FROM b WHERE y = $2) ORDER BY y, id LIMIT 1;
SELECT DISTINCT a.id, a.y FROM a JOIN b ON b.x = a.id WHERE b.y = ANY($1) ORDER BY a.y, a.id LIMIT 1;
SELECT a.id, b.id FROM a JOIN b ON b.a = a.id WHERE a.x = $1 ORDER BY a.y, a.id, b.y, b.id LIMIT 3;
SELECT a, id FROM b WHERE x = $1 OR x IN (SELECT q FROM c WHERE p = $1) ORDER BY y, a, id LIMIT 2;
SELECT a, id FROM b WHERE ($1::int IS NULL OR x = $1) AND ($2::int IS NULL OR y = $2) ORDER BY id, a LIMIT 2;
SELECT DISTINCT a.id FROM a LEFT JOIN c ON c.p = a.id WHERE a.x = $1 OR c.q = $1;
SELECT count(*) FROM b JOIN a ON a.id = b.x WHERE b.x = $1 AND a.y > 1;
SELECT a.y, count(*), sum(b.y) FROM b LEFT JOIN a ON a.id = b.x WHERE b.a = $1 GROUP BY a.y;
SELECT a.id, m.y FROM a JOIN (SELECT a, max(y) AS y FROM b GROUP BY a) m ON m.a = a.id WHERE a.x = $1;
SELECT a.id, f.id FROM a LEFT JOIN (SELECT DISTINCT ON (a) a, id FROM b ORDER BY a, y, id) f ON f.a = a.id WHERE a.x = $1;
SELECT d.id, a.x FROM (SELECT * FROM b WHERE a = $1 ORDER BY y, id LIMIT 2) d LEFT JOIN a ON a.id = d.x ORDER BY d.y, d.id;
SELECT b.id, d.x FROM b LEFT JOIN LATERAL (SELECT x + 1 AS x FROM a WHERE id = b.x LIMIT $2 OFFSET $3) d ON true WHERE b.a = $1;
SELECT count(*) FROM (SELECT id FROM b WHERE a = $1 OFFSET $2) d;
SELECT a.id, a.z FROM a JOIN c ON c.q = a.id WHERE c.x = $1 ORDER BY a.y, a.id, c.p LIMIT 2;
SELECT a.z FROM a WHERE EXISTS (SELECT FROM c WHERE q = a.id AND p = $1 LIMIT 1) ORDER BY id DESC LIMIT 2;
SELECT a.id, b.id FROM b JOIN a ON a.id = b.a ORDER BY a.y, a.id, b.y, b.id LIMIT 1;
SELECT a.id, b.a, b.id FROM a JOIN b ON b.x = a.id WHERE b.y = $1 ORDER BY a.id, b.id DESC, b.a LIMIT 1;
SELECT a, id FROM b WHERE x > $1 OR (x = $1 AND (a < $2 OR (a = $2 AND id >= $3))) ORDER BY x, a DESC, id LIMIT 2;
SELECT a, id FROM b WHERE (x, y) <= ($1, $2) ORDER BY x, y DESC, a, id LIMIT 2;
SELECT a, id FROM b WHERE x::text LIKE $1::int::text || '%' ORDER BY x::text DESC, a, id LIMIT 2;
SELECT a, id, y FROM b WHERE x = $1 UNION SELECT a, id, y FROM b WHERE a = $1 ORDER BY 3, 1, 2 LIMIT 2 OFFSET $2;
SELECT sum(DISTINCT x), avg(DISTINCT y) FILTER (WHERE id > 2), sum(x::float8 / 4) FROM b WHERE a = $1;
SELECT a.z, c.x, count(b.id) FROM a LEFT JOIN c ON c.p = a.y AND c.q = a.id LEFT JOIN b ON b.x = a.id WHERE a.x = $1
    GROUP BY a.id, c.p, c.q ORDER BY 3 DESC, a.id LIMIT 2;

-- An order that reads a parent and its children.
SELECT b.a, b.id, b.y FROM b JOIN a ON a.id = b.a WHERE a.y = $1 ORDER BY a.x DESC, b.id DESC, b.a LIMIT 2;
SELECT b.a, b.id FROM b JOIN a ON a.id = b.a ORDER BY b.y, a.x, b.id, b.a LIMIT 1 OFFSET $1;
SELECT b.id, b.x FROM b JOIN a ON a.id = b.a WHERE b.a = $1 AND b.x > a.y ORDER BY a.x, b.x DESC, b.id LIMIT 2;
SELECT b.a, b.id FROM b LEFT JOIN a ON a.id = b.a WHERE b.x = $1 ORDER BY a.x, b.id, b.a LIMIT 3;

-- Window functions
SELECT x, id, row_number() OVER (PARTITION BY x ORDER BY y DESC, id) FROM b WHERE a = $1;
SELECT x, id FROM (SELECT *, row_number() OVER (PARTITION BY x ORDER BY y, id) n FROM b WHERE a = $1) r WHERE n <= 2 ORDER BY x, id;
SELECT a, id, n FROM (SELECT *, row_number() OVER (PARTITION BY a ORDER BY y DESC, id) n FROM b) r WHERE a = $1 AND n <= $2;
SELECT a, id, n FROM (SELECT *, row_number() OVER (PARTITION BY x ORDER BY y, a, id) n FROM b WHERE x = ANY($1)) r WHERE n < 3;
SELECT a, id, n FROM (SELECT *, row_number() OVER (PARTITION BY a, x ORDER BY id DESC) n FROM b) r WHERE x = ANY($1) AND a = $2 AND n = 1;
SELECT a, id, n FROM (SELECT *, rank() OVER (PARTITION BY a ORDER BY y DESC) n FROM b) r WHERE a = ANY($1) AND n <= $2;
SELECT id, n, m FROM (SELECT *, dense_rank() OVER w n, rank() OVER w m FROM b WHERE a = $1 WINDOW w AS (ORDER BY x)) r WHERE n <= 2;
SELECT id, n, m FROM (SELECT *, row_number() OVER w n, lead(y) OVER w m FROM b WHERE a = $1 WINDOW w AS (ORDER BY x, id)) r WHERE n <= 2;
SELECT id, n FROM (SELECT *, rank() OVER (PARTITION BY x ORDER BY y) n FROM b WHERE a = $1) r WHERE y = $2 AND n >= 2;
SELECT a.id, r.id FROM a LEFT JOIN (SELECT *, row_number() OVER (PARTITION BY a ORDER BY y, id) n FROM b) r ON r.a = a.id AND r.n <= 2 WHERE a.x = $1;
SELECT id, sum(y) OVER (ORDER BY x), lag(y, 1, -1::int8) OVER (PARTITION BY x ORDER BY id), count(*) FILTER (WHERE y > $2) OVER (PARTITION BY x) FROM b WHERE a = $1;
SELECT id, avg(y) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING), ntile(3) OVER (ORDER BY id), cume_dist() OVER (ORDER BY x) FROM b WHERE a = $1;
SELECT id, max(z) OVER (PARTITION BY z), sum(z) OVER (ORDER BY x RANGE 1 PRECEDING) FROM a;
SELECT x, count(*), rank() OVER (ORDER BY count(*) DESC) FROM b WHERE a = $1 GROUP BY x;
SELECT id, (SELECT max(n) FROM (SELECT sum(y + a.y) OVER (ORDER BY id) n FROM b WHERE b.a = a.id) r) FROM a WHERE x = $1;
SELECT row_number() OVER () FROM b WHERE a = $1;
SELECT id, row_number() OVER () FROM (SELECT id FROM b WHERE a = $1 ORDER BY y, id) s;
SELECT a, id, rank() OVER (ORDER BY y DESC) FROM b ORDER BY y DESC, a, id LIMIT $1 OFFSET $2;
SELECT a, id, dense_rank() OVER (PARTITION BY x ORDER BY y) n FROM b WHERE x = $1 ORDER BY n, id DESC, a LIMIT 3;
SELECT id, row_number() OVER w n, sum(y) OVER (w ROWS 2 PRECEDING) FROM b WHERE a = $1 WINDOW w AS (ORDER BY x, id) ORDER BY n LIMIT 3 OFFSET 1;
SELECT id, row_number() OVER (ORDER BY x, id) FROM b WHERE a = $1 ORDER BY x, id DESC LIMIT 3;
SELECT id, rank() OVER (PARTITION BY x ORDER BY y) n FROM b WHERE a = $1 ORDER BY n, id LIMIT 3;
SELECT b.id, a.y, rank() OVER (ORDER BY b.y) n FROM b JOIN a ON a.id = b.x WHERE b.a = $1 ORDER BY n, b.id LIMIT 2;

-- Recursions. Rows often form cycles.
WITH RECURSIVE t AS (SELECT id, ARRAY[coalesce(y, 0), id] path FROM b WHERE a = $1 AND x IS NULL UNION ALL SELECT b.id, path || ARRAY[coalesce(b.y, 0), b.id] FROM t JOIN b ON b.a = $1 AND b.x = t.id) SELECT id FROM t ORDER BY path LIMIT 5;
WITH RECURSIVE up AS (SELECT id, x, y FROM a WHERE id = $1 UNION SELECT a.id, a.x, a.y FROM a JOIN up ON a.id = up.x) SELECT * FROM up;
WITH RECURSIVE r(n) AS (SELECT $1::int UNION SELECT q FROM c JOIN r ON p = n) SELECT n FROM r;
WITH RECURSIVE r(n) AS (SELECT q FROM c WHERE x = $1 UNION SELECT DISTINCT b.x FROM r, b WHERE b.id = n AND b.a = $2) SELECT count(*), sum(n) FROM r;
WITH RECURSIVE r(n, depth) AS (SELECT q, 1 FROM c WHERE p = $1 UNION ALL SELECT q, depth + 1 FROM r JOIN c ON p = n WHERE depth < 3) SELECT n FROM r;
WITH RECURSIVE r(n, seen) AS (SELECT $1::int, ARRAY[$1::int] UNION ALL SELECT x, seen || x FROM r JOIN c ON p = n AND q < 2 WHERE x <> ALL(seen)) SELECT n, seen, (SELECT y FROM a WHERE id = n) FROM r;
WITH RECURSIVE r(n, depth) AS (SELECT $1::int, 0 UNION ALL SELECT s.id, depth + 1 FROM r, LATERAL (SELECT id FROM b WHERE a = n ORDER BY y, id LIMIT 2) s WHERE depth < 3) SELECT * FROM r;
WITH RECURSIVE r(n) AS (SELECT $1::int UNION SELECT coalesce(a.x, 0) FROM r LEFT JOIN a ON a.id = n + 1 WHERE NOT EXISTS (SELECT FROM c WHERE p = n AND q = 0)) SELECT n FROM r ORDER BY n DESC LIMIT 2;
WITH RECURSIVE r(n) AS (SELECT $1::int UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT n, (SELECT count(*) FROM b WHERE a = n) FROM r;
SELECT id, (WITH RECURSIVE r(n) AS (SELECT a.y UNION SELECT q FROM r JOIN c ON p = n AND c.x <> a.id) SELECT count(*) FROM r) FROM a WHERE x = $1;
WITH RECURSIVE r(n) AS (SELECT $1::int UNION SELECT m FROM r, LATERAL (WITH RECURSIVE s(m) AS (SELECT x FROM a WHERE id = n UNION SELECT q FROM s JOIN c ON p = m AND q > p) SELECT m FROM s) s) SELECT n, rank() OVER (ORDER BY n) FROM r;

-- Ranks that are counted. The values of d are spread over all the rungs.
SELECT 1 + count(*) FROM d WHERE x > (SELECT x FROM d WHERE id = $1);
SELECT count(*), sum(k), avg(x) FROM d WHERE y <= $1 * 4000000;
SELECT count(*) FILTER (WHERE k > 1) FROM d WHERE s >= ($1 - 2) * 100 AND k <> 0;
SELECT id, (SELECT count(*) FROM d o WHERE o.k = d.k AND o.y < d.y) FROM d WHERE id = ANY($1);
SELECT count(*) FROM d me JOIN d o ON o.x >= me.x WHERE me.k = $1;
SELECT n FROM (SELECT id, rank() OVER (ORDER BY x DESC) n FROM d) r WHERE id = $1;
SELECT id, n, m FROM (SELECT id, rank() OVER w n, row_number() OVER w m FROM d WINDOW w AS (PARTITION BY k ORDER BY y, id DESC)) r WHERE id = ANY($1);
SELECT n, x FROM (SELECT *, rank() OVER (ORDER BY s DESC NULLS LAST, x NULLS FIRST) n FROM d WHERE k > 0) r WHERE id = $1 AND n < 9;
SELECT n FROM (SELECT *, rank() OVER (PARTITION BY a ORDER BY y DESC) n FROM b) r WHERE a = $1 AND id = $2;
SELECT n FROM (SELECT *, row_number() OVER (ORDER BY x, id) n FROM b WHERE a = $1) r WHERE id = $2;
SELECT n FROM (SELECT *, rank() OVER (ORDER BY x, z DESC) n FROM a) r WHERE id = $1;
SELECT c.q, r.n FROM c LEFT JOIN (SELECT id, rank() OVER (ORDER BY x) n FROM d) r ON r.id = c.x WHERE c.p = $1;
