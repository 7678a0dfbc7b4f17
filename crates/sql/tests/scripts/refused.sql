-- Valid PostgreSQL that is refused by name, rather than run as something else.
CREATE TABLE t (a int PRIMARY KEY, b jsonb, c int[])
--> table t (a integer!, b jsonb, c integer[]) key [0] revision 0
CREATE VIEW v AS SELECT a FROM t
SELECT count(DISTINCT a) OVER () FROM t
--> 0A000: DISTINCT in a window function is not supported (at 8)
SELECT a FROM t GROUP BY ROLLUP (a)
--> 0A000: GROUPING SETS, ROLLUP or CUBE is not supported
SELECT bit_or(a) FROM t
--> 0A000: the function bit_or(integer) is not supported (at 8)
SELECT (SELECT max(t.a)) FROM t
--> 0A000: an aggregate of an outer query's columns is not supported (at 16)
SELECT t FROM t
--> 0A000: a whole row as a value is not supported (at 8)
SELECT (a, a) FROM t
--> 0A000: a row constructor outside a comparison is not supported (at 8)
SELECT c[1:2] FROM t
--> 0A000: a slice, a field selection or a second subscript is not supported
SELECT a FROM t ORDER BY b
--> 0A000: ordering by jsonb is not supported (at 26)
SELECT a FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES
--> 0A000: FETCH ... WITH TIES is not supported
SELECT a FROM t LIMIT (SELECT 1)
--> 0A000: a subquery in LIMIT is not supported (at 23)
SELECT a FROM (SELECT DISTINCT a FROM t) d FOR UPDATE
--> 0A000: FOR UPDATE with grouping, DISTINCT, UNION or FULL JOIN is not supported
SELECT a FROM t TABLESAMPLE SYSTEM (1)
--> 0A000: TABLESAMPLE is not supported
SELECT a INTO u FROM t
--> 0A000: SELECT INTO is not supported
SELECT a FROM t EXCEPT ALL SELECT 1
--> 0A000: EXCEPT ALL is not supported
SELECT unnest(c) + 1, generate_series(1, 2) FROM t
--> 0A000: a set-returning function within an expression, beside another is not supported
SELECT 'a' COLLATE "de_DE"
--> 0A000: the collation "de_DE" is not supported
SELECT '10.0.0.1'::cidr
--> 0A000: the type cidr is not supported (at 20)
SELECT xmlconcat('<a/>')
--> 0A000: XML is not supported
SELECT CASE random() WHEN 1 THEN 1 WHEN 2 THEN 2 END
--> 0A000: a volatile function whose value is used more than once is not supported (at 8)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL TABLE r) CYCLE n SET seen USING path SELECT * FROM r
--> 0A000: CYCLE is not supported
WITH d AS (DELETE FROM t RETURNING a) SELECT * FROM d
--> 0A000: INSERT, UPDATE or DELETE within another statement is not supported
WITH r AS (SELECT random()) SELECT * FROM r x, r y
--> 0A000: a volatile function in a WITH query that is read more than once is not supported (at 48)
INSERT INTO v VALUES (1)
--> 0A000: writing to or copying a view is not supported
INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET a = (SELECT 1)
--> 0A000: a subquery in ON CONFLICT is not supported (at 60)
UPDATE t SET c[1] = 1
--> 0A000: assigning to part of a column is not supported
UPDATE t SET (a, b) = (SELECT 1, NULL::jsonb)
--> 0A000: assigning to several columns from a subquery is not supported
UPDATE t SET a = 1 FROM v RETURNING *
--> 0A000: RETURNING a column of a joined table is not supported
MERGE INTO t USING v ON true WHEN MATCHED THEN DELETE
--> 0A000: MERGE is not supported
COPY t FROM '/etc/passwd'
--> 0A000: COPY with a file or a program on the server is not supported
EXPLAIN (WAL) SELECT 1
--> 0A000: EXPLAIN with WAL is not supported
COMMIT AND CHAIN
--> 0A000: AND CHAIN is not supported
LISTEN x
--> 0A000: LISTEN is not supported
CREATE OR REPLACE FUNCTION f() RETURNS int AS 'SELECT 1; SELECT 2' LANGUAGE sql
--> 0A000: CREATE FUNCTION is not supported
CREATE TABLE u AS SELECT 1
--> 0A000: CREATE TABLE AS or CREATE MATERIALIZED VIEW is not supported
CREATE TEMP TABLE u (a int)
--> 0A000: a temporary relation is not supported
CREATE TABLE u (LIKE t)
--> 0A000: CREATE TABLE ... LIKE is not supported
CREATE TABLE u (a int UNIQUE DEFERRABLE)
--> 0A000: a deferrable or unenforced constraint is not supported
CREATE TABLE u (a int, b int GENERATED ALWAYS AS (a) STORED)
--> 0A000: a generated column is not supported
CREATE TABLE u (a timestamptz CHECK (a < now()))
--> 0A000: a function such as now() or random() in a CHECK is not supported
CREATE UNIQUE INDEX ON t ((a + 1))
--> 0A000: a unique index with an expression that can fail is not supported
CREATE UNIQUE INDEX ON t USING gin (b)
--> 0A000: a unique index USING gin is not supported
ALTER TABLE t ALTER a TYPE text
--> 0A000: a change of type that would rewrite rows is not supported
ALTER TABLE t DROP CONSTRAINT t_pkey
--> 0A000: dropping a primary key is not supported
ALTER TABLE t ENABLE ROW LEVEL SECURITY
--> 0A000: ALTER TABLE ... ENABLE ROW SECURITY is not supported
DROP SCHEMA public
--> 0A000: DROP SCHEMA is not supported
SELECT DISTINCT ON (a) a, unnest(ARRAY[1, 2]) FROM t ORDER BY a
--> 0A000: DISTINCT ON beside a set-returning function is not supported
SELECT (SELECT max((SELECT o.a))) FROM t o
--> 0A000: an aggregate of an outer query's columns is not supported (at 16)
SELECT ARRAY[['a', 'b'], ['c', 'd']]::text[]
--> 0A000: an array of more than one dimension is not supported (at 37)
SELECT ARRAY[ARRAY[a]]::text[] FROM t
--> 0A000: an array of more than one dimension is not supported (at 23)
SELECT width_bucket(1.5, 0, 10, 5)
--> 0A000: the function width_bucket(numeric, integer, integer, integer) is not supported (at 8)
SELECT bit_or(DISTINCT a) FROM t
--> 0A000: the function bit_or(integer) is not supported (at 8)
SELECT '[1]'::jsonb @? '$[0]'
--> 0A000: the operator jsonb @? unknown is not supported (at 21)
SELECT '1'::pg_lsn
--> 0A000: the type pg_lsn is not supported (at 13)
SELECT ctid FROM t
--> 0A000: the system column ctid is not supported (at 8)
SELECT * FROM pg_stat_bgwriter
--> 0A000: the relation pg_catalog.pg_stat_bgwriter is not supported (at 15)
SELECT date 'Jan 31 13:45 2024'
--> 0A000: writing a date as "Jan 31 13:45 2024" is not supported (at 13)
SELECT to_json(ROW(t.*, 1)) FROM t
--> 0A000: * within a row is not supported (at 8)
