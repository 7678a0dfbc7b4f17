-- Each line that Tributary binds is described and run in PostgreSQL. The first make the tables.
CREATE TABLE t (id int PRIMARY KEY, s text, v varchar(3), c char(3), n numeric(5, 2), at timestamp(3), b bool, a int[], name text)
CREATE TABLE u (id bigint PRIMARY KEY, v varchar(5), s text)
INSERT INTO t VALUES (1, 'a', 'ab', 'x', 1.5, '2024-01-31', true, '{1,2}', 'n'), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO u VALUES (1, 'ab', 'a')
SELECT * FROM t
TABLE t
SELECT FROM t
SELECT true FROM t
SELECT (false) FROM t
SELECT (SELECT true) FROM t
SELECT * FROM (SELECT true) x
SELECT true AS yes, true::text, NOT true, CASE WHEN b THEN false ELSE true END, NULL, 1, 'a' FROM t
SELECT * FROM (VALUES (true)) x
SELECT id FROM t WHERE EXISTS (SELECT true AS found FROM u)
SELECT id name FROM t
SELECT id value, s text FROM t
SELECT id recheck FROM t
SELECT id desc FROM t
SELECT id "name", s plain, name AS name, t.name AS from FROM t
SELECT (SELECT 1 year) FROM t
SELECT 1 name UNION SELECT 2 AS x
SELECT * FROM (SELECT id FROM t)
SELECT * FROM (VALUES (1))
SELECT * FROM t, LATERAL (SELECT t.id + 1)
SELECT 1_000, 1_0.5 FROM t
SELECT 0x10 FROM t
SELECT 0o17 FROM t
SELECT 0b11 FROM t
SELECT 1., .5, 1e3, 1E+2, 007, -2147483648, 9223372036854775808 FROM t
SELECT id FROM t LIMIT 0x1
SELECT id FROM t GROUP BY DISTINCT id
SELECT id FROM t GROUP BY ALL id
SELECT id, s FROM t GROUP BY id
SELECT s, count(*) FROM t GROUP BY 1 HAVING count(*) > 0
SELECT DISTINCT s FROM t
SELECT DISTINCT ON (s) s, id FROM t ORDER BY s, id
SELECT id FROM t ORDER BY id OFFSET 1 ROW FETCH FIRST 1 ROW ONLY
SELECT id FROM t ORDER BY id LIMIT ALL
SELECT id FROM t ORDER BY id LIMIT 1.5
SELECT id FROM ONLY t
SELECT id, count(*) OVER () FROM t
SELECT substring(s SIMILAR 'a' ESCAPE '#') FROM t
SELECT substring(s FROM 'a' FOR '#'), substring(s FROM 1), substring(s FOR 1), substring(s FOR 1 FROM 1) FROM t
SELECT trim(s), trim(LEADING FROM s), trim(TRAILING 'a' FROM s), trim(BOTH FROM s, 'a'), position('a' IN s) FROM t
SELECT extract(year FROM at) FROM t
SELECT extract('epoch' FROM at) FROM t
SELECT date_part('year', at), at AT TIME ZONE 'UTC', date(at), text(id), int8(id) FROM t
SELECT s LIKE 'a' ESCAPE '#', s NOT ILIKE 'A', s LIKE ANY (ARRAY['a']), id BETWEEN SYMMETRIC 2 AND 1 FROM t
SELECT id IN (1, 2.5), id = ANY ('{1}'), id <> ALL (a), (id, s) < (2, 'a'), (id, s) IN ((1, 'a')) FROM t
SELECT id ISNULL, id NOTNULL, b IS UNKNOWN, id IS DISTINCT FROM 1 AS other FROM t
SELECT N'a', E'\x41\u00e9\101', U&'\0041', $$a$$, 'a' 'b' FROM t
SELECT N'a', E'\x41\u00e9\101', U&'\0041', $$a$$ FROM t
SELECT interval '1 day', date '2024-01-31', timestamp with time zone '2024-01-31', CAST(id AS double precision), '{}'::json FROM t
SELECT coalesce(v, v), coalesce(v, NULL), coalesce(v, 'a'), coalesce(v), nullif(v, v), nullif(n, 1), greatest(n, n), least(v, v) FROM t
SELECT CASE WHEN b THEN v ELSE v END, CASE WHEN b THEN v END, CASE WHEN true THEN s ELSE s END, ARRAY[v], ARRAY[n, n], a[1] FROM t
SELECT (SELECT v FROM t WHERE id = 1), ARRAY(SELECT v FROM t ORDER BY id), EXISTS (SELECT 1), (SELECT s) FROM t
SELECT min(v), max(c), max(n), min(at), sum(n), array_agg(v ORDER BY id), string_agg(v, ',' ORDER BY id) FROM t
SELECT row_to_json(t), to_jsonb(t), json_build_array(t, ROW(1, s)) FROM t
SELECT json_agg(t ORDER BY id), jsonb_agg(t ORDER BY id), array_to_json(array_agg(t ORDER BY id)) FROM t
SELECT v, n FROM t UNION SELECT v, n FROM t
SELECT v FROM t UNION ALL SELECT v FROM u
SELECT id FROM t INTERSECT SELECT id FROM t
SELECT id FROM t EXCEPT SELECT 2
SELECT * FROM (VALUES ('a'::varchar(3), 1), ('b'::varchar(3), 1.5)) x
SELECT * FROM unnest(ARRAY['a'::varchar(3)]) WITH ORDINALITY
SELECT unnest(a), generate_series(1, 3) FROM t
SELECT * FROM generate_series(1, 2) n, unnest(ARRAY[1], ARRAY[2, 3])
WITH w AS (SELECT id, v FROM t) SELECT * FROM w
WITH w (x) AS MATERIALIZED (SELECT id FROM t) SELECT * FROM w
WITH w AS (SELECT id FROM t) SEARCH DEPTH FIRST BY id SET o SELECT id FROM w
WITH w AS (SELECT id FROM t) CYCLE id SET o USING p SELECT id FROM w
SELECT * FROM t JOIN u USING (id)
SELECT * FROM t JOIN u USING (v, s)
SELECT * FROM t LEFT JOIN u USING (id)
SELECT * FROM t RIGHT JOIN u USING (s)
SELECT * FROM t FULL JOIN u USING (s)
SELECT * FROM t NATURAL JOIN u
SELECT s COLLATE "C", v COLLATE "POSIX" FROM t
SELECT id COLLATE "C" FROM t
SELECT s COLLATE "C" = name COLLATE "POSIX" FROM t
SELECT s COLLATE "default" FROM t
SELECT s COLLATE ucs_basic FROM t
SELECT at::timestamp(7) FROM t
SELECT n::numeric(3, -1) FROM t
SELECT n::numeric(2, 3) FROM t WHERE id = 2
SELECT n::numeric(6, 3), at::timestamp(0), at::time(6), v::varchar, c::char FROM t
SELECT id AS aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa FROM t
SELECT id AS "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa""" FROM t
SELECT id FROM t WHERE id = $1 AND s = $2 AND v = $3 AND at > $4 AND n = $5 AND c = $6 LIMIT $7 OFFSET $8
SELECT id FROM t WHERE id = ANY ($1) AND s IN ($2, $3) AND s LIKE $4 AND a @> $5 AND id BETWEEN $6 AND $7
SELECT $1, coalesce($2, id), a || $3, array_append(a, $4), array_position(a, $5), lower($6) FROM t
SELECTid FROM t
