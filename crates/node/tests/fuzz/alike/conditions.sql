CREATE TABLE offered (id int PRIMARY KEY, period interval, price numeric, sold int)
CREATE TABLE withdrawn (period interval, price numeric)
INSERT INTO offered VALUES (1, '1 day', 1.0, 10), (2, '24 hours', 1.00, 20), (3, '2 days', 2.0, 5)
INSERT INTO withdrawn VALUES ('24 hours', 1.00)
CREATE VIEW remaining AS SELECT period FROM offered EXCEPT SELECT period FROM withdrawn
CREATE VIEW totals AS WITH z AS MATERIALIZED (SELECT period, sum(sold) AS sold FROM offered GROUP BY period) SELECT * FROM z

-- A condition that tells equal values apart stays outside EXCEPT, and a query of WITH that is materialized.
cached: SELECT * FROM (SELECT period FROM offered EXCEPT SELECT period FROM withdrawn) z WHERE extract(day FROM period) >= 1
cached: SELECT * FROM (SELECT price FROM offered EXCEPT SELECT price FROM withdrawn) z WHERE price::text LIKE '%.0'
cached: SELECT * FROM (SELECT price FROM offered EXCEPT SELECT price FROM withdrawn UNION SELECT 7.0) z WHERE price::text LIKE '%.0'
cached: SELECT * FROM remaining WHERE extract(day FROM period) >= 1
cached: SELECT id FROM offered o JOIN remaining r ON r.period = o.period AND extract(day FROM r.period) >= 1
cached: SELECT id, r.period FROM offered o LEFT JOIN remaining r ON r.period = o.period AND extract(day FROM r.period) >= 1
cached: SELECT id FROM offered WHERE period::text IN (SELECT period::text FROM remaining)
cached: SELECT count(*) FROM totals WHERE extract(day FROM period) = 1 AND sold <> 30
cached: WITH z AS MATERIALIZED (SELECT period, sum(sold) AS sold FROM offered GROUP BY period) SELECT count(*) FROM z WHERE extract(day FROM period) = 1 AND sold <> 30
cached: WITH z AS (SELECT period, sum(sold) AS sold FROM offered GROUP BY period) SELECT count(*) FROM z a, z b WHERE extract(day FROM a.period) = 1 AND a.sold <> 30
cached: WITH z AS MATERIALIZED (SELECT DISTINCT ON (period) id, period FROM offered ORDER BY period, id) SELECT id FROM z WHERE extract(hour FROM period) = 24
WITH z AS (SELECT DISTINCT ON (period) id, period, random() FROM offered ORDER BY period, id) SELECT id FROM z WHERE extract(hour FROM period) = 24
cached: SELECT count(*) FROM offered WHERE price::text IN (SELECT price::text FROM offered GROUP BY price)
cached: SELECT id FROM offered WHERE period::text IN (SELECT DISTINCT ON (period) period::text AS t FROM offered ORDER BY period, id) ORDER BY 1

-- Elsewhere it meets the rows before they are grouped.
cached: SELECT id FROM (SELECT DISTINCT ON (period) id, period FROM offered ORDER BY period, id) p WHERE extract(hour FROM period) = 24
cached: SELECT n FROM (SELECT price, count(*) n FROM offered GROUP BY price) p WHERE price::text = '1.00'
cached: SELECT n FROM (SELECT price * 2 AS twice, count(*) n FROM offered GROUP BY 1) p WHERE twice::text = '2.00'
cached: SELECT sum(sold) FROM offered GROUP BY price HAVING price::text = '1.00' AND count(*) < 5
cached: SELECT n FROM withdrawn w JOIN (SELECT price, count(*) n FROM offered GROUP BY price) p ON p.price = w.price AND p.price::text = '1.00'
cached: SELECT * FROM (SELECT price FROM offered UNION SELECT price FROM withdrawn) p WHERE price::text = '1.00'
cached: SELECT id, (SELECT n FROM (SELECT price, count(*) n FROM offered GROUP BY price) p WHERE p.price::text = o.price::text) FROM offered o
SELECT id, (SELECT n FROM withdrawn w, LATERAL (SELECT price, count(*) n FROM offered WHERE sold > w.price GROUP BY price) p WHERE p.price::text = o.price::text) FROM offered o
SELECT * FROM (SELECT id, price, count(*) OVER (PARTITION BY price) FROM offered) p WHERE price::text = '1.00'

CREATE TABLE fields (id int PRIMARY KEY, kind text)
CREATE TABLE answers (id int PRIMARY KEY, field int, value text, qty int, factor int, big int)
CREATE TABLE users (id int PRIMARY KEY, name text)
INSERT INTO fields VALUES (1, 'number'), (2, 'text')
INSERT INTO answers VALUES (1, 1, '2', 5, NULL, 2000000000), (2, 2, 'abc', 0, 1, 1), (3, 1, '30', 2, 1, 1)
INSERT INTO users VALUES (2, 'ann'), (30, 'bo')

-- Nothing fails for a row that has been left out.
cached: WITH n AS MATERIALIZED (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') SELECT id FROM n WHERE value::int > 10 AND id > 1
cached: WITH n AS (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') SELECT a.id, b.id FROM n a, n b WHERE a.value::int > 10 AND b.value::int < 10
WITH n AS (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') SELECT id, (SELECT count(*) FROM n WHERE value::int < 10) FROM n WHERE value::int > 10
WITH n AS (SELECT a.id, value, random() FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') SELECT id FROM n WHERE value::int > 10
cached: SELECT * FROM (SELECT value FROM answers EXCEPT SELECT 'abc') z WHERE value::int > 10
cached: SELECT name FROM users WHERE id IN (SELECT value::int FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number')
SELECT name FROM users WHERE id + 1 NOT IN (SELECT value::int FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number')
cached: SELECT id, (SELECT name FROM users u WHERE a.field = 1 AND u.id = a.value::int) FROM answers a
SELECT id, (SELECT name FROM users u WHERE u.id = a.value::int AND a.field = 1) FROM answers a
SELECT id, (SELECT min(name) FROM users u JOIN fields f ON a.field = 1 AND u.id = a.value::int) FROM answers a
cached: SELECT a.id, name FROM answers a LEFT JOIN LATERAL (SELECT name FROM users u WHERE a.field = 1 AND u.id = a.value::int LIMIT 1) u ON true
cached: SELECT count(*) FROM (SELECT field, sum(10 / qty) FROM answers GROUP BY field) z
SELECT n FROM (SELECT count(*) n, max(q) FROM (SELECT 10 / qty AS q FROM answers) y) z WHERE n > 0
SELECT id FROM (SELECT id, sum(10 / qty) OVER (PARTITION BY id) FROM answers) z
SELECT id, sum(10 / qty) OVER (ORDER BY qty ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM answers ORDER BY id
cached: SELECT * FROM (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number' LIMIT ALL) z WHERE value::int > 10
cached: SELECT * FROM (SELECT *, count(*) OVER () FROM (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') n) z WHERE value::int > 10
cached: SELECT name FROM users WHERE id IN (SELECT value::int FROM answers WHERE field IN (SELECT id FROM fields WHERE kind = 'number'))
SELECT name, id NOT IN (SELECT value::int FROM answers GROUP BY value HAVING min(field) = 1) FROM users
SELECT name FROM users WHERE 7 NOT IN (SELECT value::int FROM (SELECT a.id, value FROM answers a JOIN fields f ON f.id = field WHERE kind = 'number') n)

-- Nor does a cache lose an error.
cached: fails: SELECT sum((big + big) * factor) FROM answers WHERE field = 1
cached: fails: SELECT id FROM answers WHERE field = 1 ORDER BY (big + big) * factor LIMIT 1
cached: fails: SELECT f.id FROM fields f LEFT JOIN LATERAL (SELECT 100 / qty FROM answers WHERE field = f.id ORDER BY 1 LIMIT 1) p ON true WHERE f.id = 2
cached: fails: SELECT count(*) FROM fields f LEFT JOIN LATERAL (SELECT id FROM answers WHERE field = f.id ORDER BY 100 / qty LIMIT 1) p ON true WHERE f.id = 2

UPDATE offered SET sold = 0 FROM remaining r WHERE r.period = offered.period AND extract(day FROM r.period) >= 1
INSERT INTO withdrawn SELECT period * 9 FROM remaining WHERE extract(day FROM period) >= 1
DELETE FROM offered WHERE period IN (SELECT period FROM (SELECT period FROM offered EXCEPT SELECT period FROM withdrawn) z WHERE extract(day FROM period) >= 1)
SELECT * FROM offered
