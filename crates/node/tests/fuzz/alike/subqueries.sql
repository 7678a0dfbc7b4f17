CREATE TABLE a (id int PRIMARY KEY, k int, v int)
CREATE TABLE b (id int PRIMARY KEY, k int, v int)
INSERT INTO a SELECT i, nullif(i % 7, 3), nullif(i % 5, 2) FROM generate_series(1, 60) i
INSERT INTO b SELECT i, nullif(i % 4, 0), nullif(i % 3, 0) FROM generate_series(1, 11) i

-- Kept rows are found by their keys, and nulls leave a test undecided.
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE k > 0)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE k > 9)
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE b.v = a.v AND b.id < 6)
SELECT id FROM a WHERE (k, v) NOT IN (SELECT k, v FROM b)
SELECT id FROM a WHERE (k, v) NOT IN (SELECT k, max(v) FROM b GROUP BY k)
SELECT id, k IN (SELECT k FROM b), (k, v) IN (SELECT k, v FROM b), k <> ALL (SELECT k FROM b), (k, v) <> ALL (SELECT k, v FROM b), k = ALL (SELECT k FROM b WHERE id = 1 OR id = 4) FROM a
SELECT id, (SELECT id FROM (SELECT * FROM b ORDER BY id DESC OFFSET 0) z WHERE coalesce(z.k = a.k, true) LIMIT 1) FROM a ORDER BY a.id
SELECT id, (SELECT count(*) FROM b WHERE coalesce(b.k = a.k, b.v > 1)), (SELECT count(*) FROM b WHERE NOT (b.k <> a.k OR b.v <> a.v)) FROM a
SELECT id, (SELECT count(*) FROM b x JOIN b y ON x.k = y.v WHERE y.k = a.k), (SELECT count(*) FROM b x LEFT JOIN b y ON x.k = y.v WHERE x.v = a.v) FROM a
SELECT id FROM a WHERE EXISTS (SELECT FROM (SELECT 6 / (3 - n) AS q FROM generate_series(1, 3) n) z WHERE q < id + 3)
