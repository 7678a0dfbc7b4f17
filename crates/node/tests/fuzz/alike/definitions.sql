CREATE TABLE t (id int PRIMARY KEY, code text, at timestamptz, n int, doc jsonb, tags text[], day date)
INSERT INTO t (id, code, n) VALUES (1, 'abc', 0)

-- An index is evaluated for the rows that there are, and leaves nothing behind if that fails.
fails: CREATE INDEX i ON t ((code::int))
fails: CREATE INDEX i ON t (n) WHERE code::int > 0
BEGIN; CREATE INDEX i ON t ((1 / n))
ROLLBACK
CREATE INDEX i ON t (n, (code::int)) WHERE n > 0
INSERT INTO t (id, code, n) VALUES (2, 'abc', 0), (3, '7', 1), (4, NULL, 1)
fails: INSERT INTO t (id, code, n) VALUES (5, 'abc', 1)
fails: UPDATE t SET n = 1 WHERE id = 1
fails: UPDATE t SET code = 'x'
fails: INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1
SELECT relchecks::int, (SELECT count(*) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c') FROM pg_class c WHERE oid = 't'::regclass
fails: ALTER TABLE t DROP CONSTRAINT i
ALTER TABLE t ADD CONSTRAINT z CHECK (n < 9)
fails: UPDATE t SET n = 9 WHERE id = 1
ALTER INDEX i RENAME TO j
ALTER TABLE t RENAME code TO label
fails: UPDATE t SET n = 1 WHERE id = 1
DROP INDEX j
UPDATE t SET n = 1 WHERE id = 1
ALTER TABLE t DROP CONSTRAINT z
CREATE INDEX i ON t ((n + 1))
fails: UPDATE t SET n = 2147483647
ALTER TABLE t ALTER n TYPE bigint
UPDATE t SET n = 2147483647
ALTER TABLE t DROP n
INSERT INTO t (id) VALUES (9)

fails: CREATE INDEX ON t (id) WHERE at > now()
fails: CREATE INDEX ON t ((at::date))
fails: CREATE INDEX ON t ((day::text))
fails: CREATE INDEX ON t (random())
fails: CREATE INDEX ON t (concat(label, id))
fails: CREATE INDEX ON t (label no_such_ops)
fails: CREATE INDEX ON t USING gin (id)
fails: CREATE INDEX ON t USING gin (lower(label))
fails: CREATE INDEX ON t USING hash (id, label)
CREATE INDEX i1 ON t (lower(label) varchar_pattern_ops, id int4_ops, (label || 'x'), (doc ->> 'a'), (id::text))
CREATE INDEX i2 ON t (((at AT TIME ZONE 'UTC')::date), extract(year FROM day)) WHERE at > '2024-01-01'
CREATE INDEX i3 ON t USING gin (doc jsonb_path_ops, tags, (doc -> 'a'))
CREATE INDEX i4 ON t USING brin (at, id int4_minmax_multi_ops)
CREATE INDEX i5 ON t USING spgist (label)
fails: CREATE TABLE boxes (id int PRIMARY KEY, xmin float8)
fails: ALTER TABLE t RENAME label TO ctid
fails: ALTER TABLE t ADD tableoid int

CREATE INDEX covering ON t (id DESC) INCLUDE (label, day)
CREATE UNIQUE INDEX one ON t (day) INCLUDE (id)
SELECT pg_get_indexdef(indexrelid, 0, true), pg_get_indexdef(indexrelid, 2, true), indnatts::int, indnkeyatts::int, indkey::text, indoption::text FROM pg_index WHERE indexrelid IN ('covering'::regclass, 'one'::regclass)
SELECT attname::text FROM pg_attribute WHERE attrelid = 'covering'::regclass
fails: UPDATE t SET day = '2024-01-01'

-- A wider type has the rows checked again.
CREATE TABLE f (id int PRIMARY KEY, flags int CHECK (flags << 30 <> 4294967296))
INSERT INTO f VALUES (1, 4)
fails: ALTER TABLE f ALTER flags TYPE bigint
SELECT * FROM f
UPDATE f SET flags = 1
ALTER TABLE f ADD CHECK (flags + 1 > 9) NOT VALID
ALTER TABLE f ALTER flags TYPE bigint
SELECT * FROM f

-- A full join depends only on the columns that are read of it.
ALTER TABLE f ADD unread int, ADD later int DEFAULT 3
CREATE VIEW v AS SELECT x.id, y.later FROM f x FULL JOIN f y ON x.id = y.flags + 1
own: CREATE CACHE both_sides AS SELECT x.id, y.later FROM f x FULL JOIN f y ON x.id = y.flags + 1
ALTER TABLE f ADD note text
ALTER TABLE f DROP unread
fails: ALTER TABLE f DROP later
INSERT INTO f VALUES (21, 20, 5, 'new')
EXPLAIN SELECT x.id, y.later FROM f x FULL JOIN f y ON x.id = y.flags + 1
SELECT x.id, y.later FROM f x FULL JOIN f y ON x.id = y.flags + 1
SELECT * FROM v

CREATE SEQUENCE s
SELECT nextval('s'), 'x' AS x FROM generate_series(1, 5) OFFSET 3
SELECT n, nextval('s') FROM generate_series(1, 9) n ORDER BY n DESC LIMIT 2 OFFSET 3
SELECT (SELECT nextval('s') + n) FROM generate_series(1, 9) n LIMIT 1 OFFSET 1
SELECT nextval('s') FROM generate_series(1, 9) LIMIT 0 OFFSET 3
SELECT nextval('s')

-- Widening a serial column does not make its sequence the transaction's own.
CREATE TABLE w (id serial PRIMARY KEY)
BEGIN; ALTER TABLE w ALTER id TYPE bigint; SELECT setval('w_id_seq', 20); SELECT nextval('w_id_seq'); ROLLBACK
SELECT nextval('w_id_seq') > 21
BEGIN; ALTER TABLE w ALTER id TYPE bigint; ALTER SEQUENCE w_id_seq AS bigint; SELECT setval('w_id_seq', 5000000000); COMMIT
SELECT nextval('w_id_seq')

-- An index is evaluated only for a row that is stored.
CREATE TABLE r (id int PRIMARY KEY, total int, n int, s text, ip inet)
CREATE INDEX by_mean ON r ((total / n))
INSERT INTO r VALUES (1, 8, 2)
INSERT INTO r VALUES (1, 2, 0) ON CONFLICT (id) DO UPDATE SET n = r.n + excluded.n
INSERT INTO r VALUES (1, 2, 0) ON CONFLICT DO NOTHING
BEGIN; INSERT INTO r SELECT 1, 2, 0 ON CONFLICT (id) DO UPDATE SET total = 9; COMMIT
fails: INSERT INTO r VALUES (2, 2, 0) ON CONFLICT DO NOTHING
BEGIN
fails: INSERT INTO r SELECT 2, 2, 0 ON CONFLICT (id) DO UPDATE SET total = 9
ROLLBACK
SELECT * FROM r
CREATE INDEX odd ON r (quote_ident(s), ip cidr_ops, n oid_ops)
