CREATE TABLE sales (at timestamp PRIMARY KEY, instant timestamptz, amount int)
INSERT INTO sales SELECT at, at, 1 FROM generate_series(timestamp '2024-01-20', '2024-04-05', '30 minutes') at
SET TIME ZONE 'Europe/Berlin'
SELECT sum(n) FROM (SELECT sum(amount) OVER (ORDER BY at RANGE '1 month' PRECEDING) n FROM sales) z
SELECT sum(n) FROM (SELECT count(*) OVER (ORDER BY at RANGE BETWEEN CURRENT ROW AND '1 month' FOLLOWING) n FROM sales) z
SELECT sum(n) FROM (SELECT count(*) OVER (ORDER BY at DESC RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING) n FROM sales) z
SELECT sum(n) FROM (SELECT sum(amount) OVER (ORDER BY instant RANGE '1 day' PRECEDING) n FROM sales) z
SELECT sum(at - a), sum(z - at) FROM (SELECT at, first_value(at) OVER w a, last_value(at) OVER w z FROM sales WINDOW w AS (ORDER BY at RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING)) z

CREATE TABLE f (x float8)
INSERT INTO f VALUES ('Infinity'), ('-Infinity'), ('NaN'), (NULL), (0), (1), (1e308), (-1e308)
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM f ORDER BY 1
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM f ORDER BY 1
SELECT x, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM f ORDER BY 1
SELECT x, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM f ORDER BY 1
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM f ORDER BY 1
SELECT x, ntile(nullif(x, 1)) OVER w, ntile(CASE WHEN x > 2 THEN 9 END) OVER w, ntile(NULL) OVER w FROM generate_series(1, 5) x WINDOW w AS (ORDER BY x)
SELECT bool_or(b) OVER w, bool_and(b) OVER w FROM unnest('{t,NULL,NULL,f,f,t,t,NULL}'::bool[]) WITH ORDINALITY u (b, n) WINDOW w AS (ORDER BY n ROWS 1 PRECEDING)
