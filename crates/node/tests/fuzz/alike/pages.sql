CREATE TABLE t (g int, id int, v int, PRIMARY KEY (g, id))
CREATE INDEX ON t (g, v)
INSERT INTO t SELECT i % 2, i * 10, i * 7 % 31 FROM generate_series(1, 60) i
BEGIN
INSERT INTO t SELECT i % 2, i, nullif(i * 3 % 31, 4) FROM generate_series(1, 5000) i WHERE i % 10 <> 0
SELECT id FROM t WHERE g = 1 AND id > 25 AND id % 5 = 0 ORDER BY id LIMIT 7
SELECT id FROM t WHERE g = 0 AND id < 700 AND id % 10 = 0 ORDER BY id DESC LIMIT 4
SELECT id FROM t WHERE g = 1 AND v > 3 AND id < 200 ORDER BY v, id LIMIT 9
UPDATE t SET v = 30 - v WHERE id % 3 = 0
DELETE FROM t WHERE id % 7 = 0
SELECT id FROM t WHERE g = 1 AND id > 25 AND id % 5 = 0 ORDER BY id LIMIT 7
SELECT id FROM t WHERE g = 1 AND v > 3 AND id < 200 ORDER BY v, id LIMIT 9
SAVEPOINT p
UPDATE t SET g = 1 WHERE id < 100
SELECT count(*), sum(id), sum(v) FROM t WHERE g = 1 AND v > 3
ROLLBACK TO p
SELECT count(*), sum(id), sum(v) FROM t WHERE g IN (0, 1) AND v > 3
SELECT count(*), sum(id), sum(v) FROM t WHERE g IN (0, 1)
COMMIT
