CREATE TABLE t (id int PRIMARY KEY, k int, n numeric, money numeric(9,2), UNIQUE (k, n))
CREATE INDEX ON t (money)
INSERT INTO t VALUES (1, 1, 1.5, 1.5), (2, 1, 1e100, 2), (3, 2, -3, 3), (4, 2, NULL, NULL), (5, 3, 0, -1)

-- These caches stay, while a NaN comes and goes.
own: CREATE CACHE totals AS SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6), sum(n), avg(n) FROM t WHERE k = $1
own: CREATE CACHE money AS SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6) FROM t WHERE k = $1
own: CREATE CACHE richest AS SELECT k, sum(money) AS total FROM t GROUP BY k ORDER BY total DESC, k LIMIT 2
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6), sum(n), avg(n) FROM t WHERE k = 1
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6) FROM t WHERE k = 1
SELECT k, sum(money) AS total FROM t GROUP BY k ORDER BY total DESC, k LIMIT 2
INSERT INTO t VALUES (6, 1, 'NaN', 'nan'), (7, 4, 'NaN'::float8, 'NaN'::float4)
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6), sum(n), avg(n) FROM t WHERE k = 1
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6) FROM t WHERE k = 1
SELECT k, sum(money) AS total FROM t GROUP BY k ORDER BY total DESC, k LIMIT 2
UPDATE t SET n = 7.25, money = 7 WHERE id = 6
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6), sum(n), avg(n) FROM t WHERE k = 1
SELECT sum(money), avg(money), sum(money) FILTER (WHERE id < 6) FROM t WHERE k = 1
SELECT k, sum(money) AS total FROM t GROUP BY k ORDER BY total DESC, k LIMIT 2
UPDATE t SET n = n + 'NaN', money = money * 'NaN' WHERE id = 6

fails: INSERT INTO t VALUES (8, 1, 'NaN', 0)
cached: SELECT id, n, money FROM t ORDER BY n, id
cached: SELECT id FROM t ORDER BY money DESC, id LIMIT 3
cached: SELECT id FROM t WHERE money = 'NaN' ORDER BY id
cached: SELECT id FROM t WHERE money > 2 AND n <= 'NaN' ORDER BY id
cached: SELECT id FROM t WHERE money IN ('NaN', 2) ORDER BY id
cached: SELECT id FROM t WHERE id < 'NaN'::numeric ORDER BY id LIMIT 5
cached: SELECT id FROM t WHERE id = 'NaN'::numeric OR id >= 'NaN'::numeric
cached: SELECT id FROM t WHERE id = 'NaN'::numeric
cached: SELECT a.id, b.id FROM t a JOIN t b ON b.n = a.money ORDER BY 1, 2
cached: SELECT a.id, b.id FROM t a JOIN t b ON b.id = a.money ORDER BY 1, 2
cached: SELECT n, count(*) FROM t GROUP BY n ORDER BY n
cached: SELECT k, min(n), max(n), sum(DISTINCT n), count(DISTINCT money), stddev(money), var_pop(money) FROM t GROUP BY k ORDER BY k
cached: SELECT id, sum(n) OVER (ORDER BY id DESC ROWS 1 PRECEDING), rank() OVER (ORDER BY n) FROM t ORDER BY id
cached: SELECT id, count(*) OVER (ORDER BY n RANGE BETWEEN 2 PRECEDING AND 2 FOLLOWING) FROM t ORDER BY id
SELECT id, count(*) OVER (ORDER BY n DESC RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM t ORDER BY id
SELECT id, count(*) OVER (ORDER BY n RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING) FROM t ORDER BY id
fails: SELECT count(*) OVER (ORDER BY n RANGE 'NaN' PRECEDING) FROM t
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY n), mode() WITHIN GROUP (ORDER BY money) FROM t
SELECT to_json(n), to_jsonb(ARRAY[n, 1]), json_build_object('n', n), n::float4, n::text, n / 0, n % 0, n ^ 0, 1 ^ n, 0 ^ n, n ^ 0.5 FROM t WHERE id = 6
fails: SELECT n::int FROM t WHERE id = 6
fails: SELECT '+NaN'::numeric
refused: SELECT 'Infinity'::numeric
refused: SELECT to_char(n, '999') FROM t WHERE id = 6

CREATE TABLE keyed (n numeric PRIMARY KEY, m numeric DEFAULT 'NaN' CHECK (m <> 0))
INSERT INTO keyed (n) VALUES ('NaN'), (1)
INSERT INTO keyed VALUES ('NaN', 1) ON CONFLICT (n) DO UPDATE SET m = 2
ALTER TABLE keyed ADD later numeric(5,1) DEFAULT 'NaN'
SELECT * FROM keyed WHERE n = 'NaN'
SELECT * FROM keyed ORDER BY n DESC
