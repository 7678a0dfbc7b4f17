CREATE TABLE users (id int PRIMARY KEY, active bool)
CREATE TABLE posts (id int PRIMARY KEY, author int, parent int)
CREATE TABLE edges (a int, b int)
INSERT INTO users VALUES (1, true), (2, false)
INSERT INTO posts VALUES (1, 1, NULL), (2, 2, NULL), (3, 1, 2)
INSERT INTO edges VALUES (1, 2), (2, 3), (3, 4)

-- Every name of the list is seen by all of its queries.
WITH RECURSIVE doomed AS (SELECT posts.id FROM posts JOIN users u ON u.id = author UNION SELECT posts.id FROM posts JOIN doomed ON parent = doomed.id), users AS (SELECT 2 AS id) SELECT id FROM doomed
cached: WITH RECURSIVE a AS (SELECT id + 1 AS id FROM b), b AS (SELECT id * 2 AS id FROM users), users AS (SELECT 5 AS id) SELECT * FROM a
WITH RECURSIVE a AS (SELECT (SELECT max(id) FROM users WHERE id > p.id) FROM posts p), users AS (SELECT 3 AS id) SELECT * FROM a
WITH RECURSIVE a AS (WITH RECURSIVE i AS (SELECT * FROM j), j AS (SELECT * FROM users) SELECT * FROM i), users AS (SELECT 7 AS id) SELECT * FROM a
WITH RECURSIVE a AS (WITH users AS (SELECT 1) SELECT * FROM users), users AS (SELECT * FROM a) SELECT * FROM users
WITH users AS (SELECT 8 AS id) SELECT * FROM (WITH RECURSIVE a AS (SELECT * FROM users), users AS (SELECT 9 AS id) SELECT * FROM a) z
WITH RECURSIVE v AS (SELECT random() < 2 AS yes), a AS (SELECT * FROM v, users), users AS (SELECT 4) SELECT * FROM a
SELECT (WITH RECURSIVE a AS (SELECT (SELECT id FROM users)), users AS (SELECT p.id * 2 AS id) SELECT * FROM a) FROM posts p
WITH a AS (SELECT * FROM users), users AS (SELECT 9) SELECT * FROM a
fails: WITH RECURSIVE a AS (SELECT * FROM users), users AS (SELECT * FROM a) SELECT * FROM a
CREATE VIEW later AS WITH RECURSIVE a AS (SELECT p.*, u.id AS u FROM posts p, users u), users AS (SELECT 6 AS id) SELECT * FROM a
SELECT * FROM later

-- Where a step may name its query.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT b FROM edges JOIN r ON a = n EXCEPT SELECT 4)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT b FROM edges JOIN r ON a = n INTERSECT SELECT a FROM edges)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT a FROM edges INTERSECT SELECT n + 1 FROM r)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT a FROM edges UNION ALL SELECT n + (count(*) OVER ())::int FROM r WHERE n < 9) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH last AS (SELECT n FROM r) SELECT b FROM edges WHERE a IN (SELECT n FROM last))) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH last AS (SELECT n FROM r) SELECT x.n + y.n FROM last x, last y WHERE x.n < 9)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT a FROM edges UNION ALL SELECT max(n) + 1 FROM (SELECT n FROM r) z HAVING max(n) < 6) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT b FROM r LEFT JOIN edges ON a = n WHERE n IS NOT NULL) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (SELECT 2 EXCEPT SELECT n FROM r)) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT max(n) FROM edges JOIN r ON a = n) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT b FROM edges WHERE a IN (SELECT n FROM r)) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT b FROM edges LEFT JOIN r ON a = n) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT b FROM r RIGHT JOIN edges ON a = n) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT b FROM r FULL JOIN edges ON a = n) SELECT * FROM r
fails: WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT x.n FROM r x, r y) SELECT * FROM r

-- A window that only looks back does not wait for the end.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n, lag(n) OVER (), row_number() OVER (), sum(n) OVER (ROWS 2 PRECEDING) FROM r LIMIT 21
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 10 FROM r) SELECT n, lag(n, 2) OVER () FROM r LIMIT 9
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 11) SELECT n, lag(n) OVER () FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 11) SELECT n, lead(n) OVER (), lag(n, -2) OVER (), sum(n) OVER () FROM r
SELECT sum(b) OVER (ORDER BY a, a RANGE 1 PRECEDING) FROM edges ORDER BY 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY at) FROM (VALUES (time '10:00'), ('12:00')) v (at)

WITH RECURSIVE doomed AS (SELECT posts.id FROM posts JOIN users u ON u.id = author UNION SELECT posts.id FROM posts JOIN doomed ON parent = doomed.id), users AS (SELECT 2 AS id) DELETE FROM posts WHERE id IN (SELECT id FROM doomed)
SELECT id FROM posts
