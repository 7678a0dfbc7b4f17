SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(v) OVER w FROM c WINDOW w AS (PARTITION BY post ORDER BY v) ORDER BY id
SELECT id, ntile(4) OVER w, ntile(40) OVER w, lag(v) OVER w, lead(n, 2, 7) OVER w, lag(id, v) OVER w FROM c WINDOW p AS (PARTITION BY post), w AS (p ORDER BY id DESC) ORDER BY id
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY post ORDER BY v DESC, id) AS rn FROM c) t WHERE rn <= 3 AND post IN (1, 2) AND id > 1 ORDER BY id
SELECT p.id, t.* FROM c p LEFT JOIN (SELECT id, parent, row_number() OVER (PARTITION BY parent ORDER BY id DESC) rn FROM c) t ON t.parent = p.id AND rn < 3 WHERE p.id < 6 ORDER BY 1, 2
SELECT post, sum(sum(v)) OVER (ORDER BY post), rank() OVER (ORDER BY max(n)), count(*) OVER () FROM c GROUP BY post HAVING count(*) > 1 ORDER BY 1
SELECT DISTINCT post, avg(v) OVER (PARTITION BY post), string_agg('x', ',') OVER () FROM c ORDER BY 1
SELECT id, sum((SELECT count(*) FROM c k WHERE k.parent = c.id)) OVER (ORDER BY id) FROM c ORDER BY row_number() OVER (ORDER BY v, id) LIMIT 5
SELECT id, count(*) OVER (ORDER BY d RANGE '2 days' PRECEDING), sum(v) OVER (ORDER BY f DESC RANGE 1.5 PRECEDING) FROM c ORDER BY id
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY v) r FROM c k WHERE k.parent = c.id) s) FROM c ORDER BY id
WITH RECURSIVE t AS (SELECT id, 0 AS depth, ARRAY[id] AS path FROM c WHERE parent IS NULL UNION ALL SELECT c.id, depth + 1, path || c.id FROM c JOIN t ON c.parent = t.id) SELECT * FROM t ORDER BY path
WITH RECURSIVE t(id, path) AS (SELECT id, lpad(id::text, 4, '0') FROM c WHERE id = 1 UNION ALL SELECT c.id, path || lpad(c.id::text, 4, '0') FROM t, c WHERE parent = t.id) SELECT *, row_number() OVER (ORDER BY path) FROM t ORDER BY path
WITH RECURSIVE up AS (SELECT * FROM c WHERE id = 29 UNION SELECT c.* FROM up JOIN c ON c.id = up.parent) TABLE up
WITH RECURSIVE r(x) AS (VALUES (1), (1), (NULL) UNION SELECT v FROM r JOIN c ON post = x % 3) SELECT * FROM r a JOIN r b USING (x) ORDER BY 1
WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM r) SELECT x FROM r WHERE x % 2 = 0 LIMIT 5 OFFSET 1
SELECT id, (WITH RECURSIVE t AS (SELECT o.id UNION ALL SELECT c.id FROM c JOIN t ON parent = t.id WHERE c.post <> o.post) SELECT count(*) FROM t) FROM c o ORDER BY id
WITH RECURSIVE t(id) AS (SELECT 1 UNION ALL SELECT k.id FROM t, LATERAL (SELECT id FROM c WHERE parent = t.id ORDER BY v, id LIMIT 2) k) SELECT * FROM c WHERE id IN (TABLE t) ORDER BY id
WITH RECURSIVE t(id, rn) AS (SELECT 1, 1::bigint UNION ALL SELECT c.id, row_number() OVER (ORDER BY c.id) FROM t JOIN c ON parent = t.id) SELECT * FROM t ORDER BY id
WITH RECURSIVE a AS (SELECT 1 AS x), b AS (SELECT x FROM a UNION SELECT 2.5) SELECT * FROM b ORDER BY 1
-- Errors
SELECT id FROM c WHERE rank() OVER () = 1
SELECT rank() OVER () FROM c GROUP BY 1
SELECT sum(rank() OVER ()) FROM c
SELECT sum(rank() OVER ()) OVER () FROM c
SELECT rank() OVER (ORDER BY v) FROM c GROUP BY post
SELECT rank() FROM c
SELECT rank() OVER w FROM c
SELECT abs(v) OVER () FROM c
SELECT ntile(0) OVER () FROM c
SELECT nth_value(v, 0) OVER () FROM c
SELECT sum(1) OVER (ROWS -1 PRECEDING)
SELECT sum(v) OVER (RANGE 1 PRECEDING) FROM c
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY 1)
WITH RECURSIVE r(x) AS (SELECT x FROM r) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT a.x FROM r a, r b) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT max(x) FROM r) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT id FROM c LEFT JOIN r ON x = id) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT id FROM c WHERE id IN (TABLE r)) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT x + 0.5 FROM r) TABLE r
