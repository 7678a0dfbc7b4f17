CREATE TABLE users (id bigint PRIMARY KEY, name varchar(20) NOT NULL, age smallint, score numeric(6, 2), tags text[], doc json, code char(4))
CREATE TABLE posts (id int PRIMARY KEY, author bigint, title text, at timestamptz, weight real)
CREATE TABLE votes (post int, voter bigint, PRIMARY KEY (post, voter))
INSERT INTO users VALUES (1, 'ann', 30, 1.5, '{a,b}', '{}', 'ab'), (2, 'bob', NULL, 2.25, '{}', NULL, 'abcd'), (3, 'cy', 30, NULL, NULL, NULL, NULL)
INSERT INTO posts VALUES (1, 1, 'one', '2024-01-01', 1), (2, 1, 'two', '2024-01-02', 0.5), (3, 2, NULL, '2024-01-02', NULL), (4, NULL, 'four', NULL, 2)
INSERT INTO votes VALUES (1, 1), (1, 2), (2, 1), (9, 3)

-- Names and types.
SELECT * FROM users
SELECT u.*, p.title FROM users u, public.posts p WHERE p.id = u.id
SELECT public.users.id, id, id AS "Mixed Case" FROM users
SELECT
SELECT FROM users
SELECT 1, 1.5, 3000000000, 'x', NULL, true, -2147483648, 1e3, - id FROM users
SELECT 1::bigint, id::text, (id + 1)::int, 'a'::varchar(3), 1.239::numeric(4, 2), name::varchar, name::varchar(2), date '2024-01-01', interval '1 day' FROM users
SELECT CASE WHEN age > 1 THEN name END, CASE WHEN age > 1 THEN name ELSE name END, CASE age WHEN 30 THEN 1 ELSE score END, CASE WHEN true THEN 'a' ELSE 'b' END FROM users
SELECT coalesce(age, 0), coalesce(name, name), coalesce(name, 'x'), coalesce(score, age), nullif(age, 30), nullif(name, 'ann'), nullif(id, 1.0), greatest(age, id), least(1, 2.5) FROM users
SELECT nullif(date '2024-01-02', timestamp '2024-01-02'), nullif(timestamp '2024-01-02', timestamptz '2024-01-03')
SELECT (SELECT max(id) FROM posts), (SELECT name FROM users WHERE id = 1), (SELECT 1 AS one), EXISTS (SELECT 1), ARRAY(SELECT id FROM posts ORDER BY id DESC), ARRAY(SELECT 1 WHERE false), (VALUES (1))
SELECT ARRAY[1, 2.5], ARRAY['a', name], ARRAY[]::int[], ARRAY['1', '2']::int[], tags[1], (ARRAY[1, 2])[id] FROM users
SELECT lower(name), pg_catalog.length(name), name || 1, name COLLATE "C", trim(both 'a' from name), substring(name from 2), position('n' in name), text(id) FROM users
SELECT date(at), extract(day from at), at AT TIME ZONE 'UTC', at + '1 day', at::date - 1 FROM posts
SELECT current_date, current_timestamp, current_timestamp(2), localtimestamp, current_user, user, now() WHERE false
SELECT count(*), count(age), count(DISTINCT age), sum(age), sum(id), sum(score), avg(age), avg(score), min(name), max(code), min(score), bool_and(age > 1), every(id > 1), bool_or(id > 2) FROM users
SELECT sum(weight), avg(weight), max(at), sum(at - '2024-01-01'), max('a'), count('a'), count(NULL) FROM posts
SELECT array_agg(title ORDER BY id DESC), string_agg(title, ', ' ORDER BY title), array_agg(DISTINCT author ORDER BY author), count(*) FILTER (WHERE author = 1) FROM posts
SELECT * FROM (SELECT 'a', NULL, 1) s (x, y)
SELECT * FROM users AS u (key, label) WHERE key = 1
TABLE votes

-- Predicates.
SELECT id, age IS NULL, age IS NOT NULL, (age, score) IS NULL, (age, score) IS NOT NULL, age > 1 IS TRUE, age > 1 IS NOT TRUE, age > 1 IS FALSE, age > 1 IS NOT FALSE, age > 1 IS UNKNOWN FROM users
SELECT id, age IS DISTINCT FROM 30, age IS NOT DISTINCT FROM NULL, (age, id) IS DISTINCT FROM (30, 1) FROM users
SELECT id, id BETWEEN 2 AND 3, age NOT BETWEEN 1 AND 5, id BETWEEN SYMMETRIC 3 AND 2, id NOT BETWEEN SYMMETRIC NULL AND 2 FROM users
SELECT id IN (1, 2), id NOT IN (1, NULL), name IN ('ann'), code IN ('ab', 'x'), code = 'ab', id IN (1.0, age), score IN (1.5, 2), 1 IN (id, age), (id, name) IN ((1, 'ann'), (2, 'x')) FROM users
SELECT id, weight IN (0.5, 0.1), weight IN (0.5), at IN ('2024-01-01', '2024-01-05') FROM posts
SELECT id = ANY('{1,3}'), id <> ALL(ARRAY[1, NULL]), id > ALL('{}'), 'a' = ANY(tags), name = ANY(tags), score = ANY(ARRAY[1, 2]), name LIKE ANY(ARRAY['a%', 'b%']), name NOT LIKE ALL(tags) FROM users
SELECT name LIKE 'a%', name NOT ILIKE 'B%', name LIKE 'a!%' ESCAPE '!', name ~ '^c' FROM users
SELECT id FROM posts WHERE (at, id) < ('2024-01-02', 3) ORDER BY at DESC, id DESC
SELECT id, (at, author, id) >= ('2024-01-02', 1, 2), (author, id) <> (1, 1), ROW(id) = ROW(1) FROM posts
SELECT id FROM users WHERE 't' AND NULL IS NULL

-- Joins.
SELECT * FROM users JOIN posts USING (id)
SELECT * FROM users RIGHT JOIN posts USING (id)
SELECT id, users.id, posts.id FROM users FULL JOIN posts USING (id)
SELECT * FROM posts p FULL JOIN votes v ON v.post = p.id
SELECT * FROM (SELECT id, name FROM users) a NATURAL JOIN (SELECT id, title FROM posts) b
SELECT * FROM votes NATURAL LEFT JOIN (SELECT 1 AS other) s
SELECT j.id, j.title FROM (users JOIN posts USING (id)) j
SELECT * FROM users u CROSS JOIN LATERAL (SELECT title FROM posts WHERE author = u.id ORDER BY id DESC LIMIT 1) p
SELECT u.id, p.id FROM users u LEFT JOIN posts p ON p.id = (SELECT max(id) FROM posts WHERE author = u.id)
SELECT u.id, p.id, v.voter FROM users u, posts p JOIN LATERAL (SELECT * FROM votes WHERE voter = u.id AND post = p.id) v ON true
SELECT u.id, tag FROM users u LEFT JOIN unnest(u.tags) tag ON true
SELECT * FROM users u, unnest(tags) WITH ORDINALITY AS t (tag, n)
SELECT * FROM unnest(ARRAY[1, 2, 3], ARRAY['a']) t
SELECT * FROM generate_series(1, 3)
SELECT g, g.g FROM generate_series(10::bigint, 1, -4) g
SELECT * FROM lower('X') WITH ORDINALITY
SELECT id, unnest(tags) FROM users ORDER BY 2 DESC LIMIT 1
SELECT generate_series(1, 5) * 2 LIMIT 2
SELECT unnest(tags) AS tag, count(*) FROM users GROUP BY tag

-- Grouping, order and sets.
SELECT u.id, u.name, count(p.id) FROM users u LEFT JOIN posts p ON p.author = u.id GROUP BY u.id ORDER BY count(p.id) DESC, u.score
SELECT age + 1, (age + 1) * 2, count(*) + 1 FROM users GROUP BY age + 1
SELECT age AS years, count(*) FROM users GROUP BY years HAVING count(*) > 1
SELECT author, title FROM posts GROUP BY (author, title) ORDER BY 2 NULLS FIRST
SELECT 'x', count(*) FROM posts GROUP BY 1
SELECT 1 FROM posts HAVING true
SELECT author, (SELECT name FROM users WHERE id = author), sum((SELECT count(*) FROM votes WHERE post = posts.id)) FROM posts GROUP BY author
SELECT (SELECT name FROM users WHERE id = author) AS who, count(*) FROM posts GROUP BY who
SELECT id, (SELECT count(*) FROM posts WHERE title > u.name) FROM users u GROUP BY id
SELECT author FROM posts GROUP BY author HAVING count(*) IN (SELECT id FROM users WHERE id > author)
SELECT DISTINCT age FROM users ORDER BY age DESC
SELECT DISTINCT count(*) FROM posts GROUP BY author ORDER BY count(*)
SELECT DISTINCT ON (author) author, id FROM posts ORDER BY author, id DESC
SELECT DISTINCT ON (1, at) author, id FROM posts ORDER BY at, author, id LIMIT 2
SELECT -id AS id FROM posts ORDER BY id
SELECT -id AS id FROM posts ORDER BY id + 0 LIMIT ALL OFFSET 1
SELECT id FROM posts ORDER BY id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT id FROM posts ORDER BY id LIMIT 1.6
SELECT id, name FROM users UNION SELECT id, title FROM posts UNION ALL SELECT 1.5, NULL ORDER BY 1, name
SELECT name FROM users UNION ALL SELECT name FROM users
SELECT '1' UNION SELECT 1
SELECT author FROM posts INTERSECT SELECT age - 29 FROM users
SELECT author FROM posts EXCEPT SELECT 1
(SELECT id FROM posts ORDER BY id LIMIT 1) UNION ALL (SELECT id FROM posts ORDER BY id DESC LIMIT 1)
VALUES (1, 'a'), (2.5, NULL), ((SELECT max(id) FROM posts), 'c') ORDER BY column1 DESC LIMIT 2
WITH users AS (SELECT id + 1 AS id FROM users), b (x) AS (SELECT * FROM users) SELECT * FROM b JOIN users ON x = id
SELECT id FROM users WHERE id NOT IN (SELECT author FROM posts)
SELECT id, id IN (SELECT author FROM posts), id > ALL (SELECT author FROM posts WHERE author = 1) FROM users
SELECT id FROM users WHERE id = 1 FOR UPDATE
SELECT id FROM users FOR UPDATE OF missing
SELECT id FROM users u FOR SHARE OF users
SELECT id FROM public.users FOR UPDATE OF public.users
SELECT id FROM users WHERE EXISTS (SELECT FROM votes FOR UPDATE OF users)
SELECT id FROM public.users FOR UPDATE OF users
SELECT u.id FROM users u JOIN (TABLE posts) p ON author = u.id FOR UPDATE OF u, p
SELECT voter FROM (users JOIN votes v ON voter = id) j FOR UPDATE OF users FOR SHARE OF v

-- Parameters.
SELECT $1, $2::int, $3 + 1, lower($4), $5::varchar(3), $6 = $7
SELECT id FROM users WHERE id = $1 AND name = $2 AND age > $3 AND score < $4 AND code = $5 AND $6 LIMIT $7 OFFSET $8
SELECT id FROM users WHERE id IN ($1, $2) AND name IN ($3) AND name IN ($4, $5) AND age IN ($6, 1) AND age NOT IN ($7)
SELECT id FROM users WHERE id = ANY($1) AND name = ANY($2) AND $3 = ANY(tags) AND name LIKE $4 AND age BETWEEN $5 AND $6
SELECT id FROM posts WHERE (at, id) < ($1, $2) AND $3 BETWEEN id AND author
SELECT coalesce($1, age), CASE WHEN $2 THEN $3 ELSE id END, CASE age WHEN $4 THEN 1 END, nullif(age, $5), ARRAY[$6, 1] FROM users
SELECT id FROM users WHERE ($1::int IS NULL OR age = $1) AND $2 IN (SELECT id FROM posts)
SELECT $1 UNION SELECT 1
SELECT * FROM (VALUES ($1, 1), (2, $2)) v
SELECT * FROM unnest($1::int[], $2::text[])
SELECT $2::int
SELECT $1 FROM users WHERE id = $1
SELECT $0

-- Errors.
SELECT * FROM missing
SELECT * FROM nowhere.users
SELECT missing FROM users
SELECT users.missing FROM users
SELECT users.id FROM users u
SELECT id FROM users, posts
SELECT 1 FROM users, users
SELECT 1 FROM users u, (SELECT u.id) s
SELECT 1 FROM users u, posts p JOIN votes v ON v.voter = u.id
SELECT 1 FROM users u RIGHT JOIN LATERAL (SELECT u.id) s ON true
SELECT 1 FROM users JOIN posts USING (name)
SELECT 1 FROM users JOIN posts USING (id, id)
SELECT 1 FROM votes v (a, b, c)
SELECT *
SELECT name, count(*) FROM users
SELECT name FROM users GROUP BY age
SELECT (SELECT name) FROM users GROUP BY age
SELECT 1 FROM users GROUP BY count(*)
SELECT count(*) FROM users GROUP BY 1
SELECT 1 FROM users WHERE count(*) > 1
SELECT sum(count(*)) FROM users
SELECT sum(name) FROM users
SELECT sum('1')
SELECT max(id > 1) FROM users
SELECT count() FROM users
SELECT lower(DISTINCT name) FROM users
SELECT missing(1)
SELECT id FROM users ORDER BY 2
SELECT id FROM users ORDER BY 'x'
SELECT id AS x, age AS x FROM users ORDER BY x
SELECT id FROM users ORDER BY doc
SELECT DISTINCT doc FROM users
SELECT DISTINCT age FROM users ORDER BY id
SELECT DISTINCT ON (age) id FROM users ORDER BY id
SELECT id FROM users LIMIT id
SELECT id FROM users LIMIT true
SELECT id FROM users WHERE id
SELECT id FROM users WHERE id = 'x'
SELECT id FROM users WHERE id = name
SELECT id FROM users WHERE id IN (1, name)
SELECT id FROM users WHERE id = ANY(1)
SELECT id FROM users WHERE id IN (SELECT 1, 2)
SELECT (1, 2) = (1, 2, 3)
SELECT (SELECT 1, 2)
SELECT (SELECT id FROM users)
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
VALUES (1), (1, 2)
SELECT CASE WHEN true THEN 1 ELSE true END
SELECT 1::missing
SELECT true::date
SELECT 99999::smallint
SELECT ARRAY[]
SELECT id[1] FROM users
SELECT 1 WHERE generate_series(1, 2) = 1
SELECT count(*) FROM users FOR UPDATE
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1
SELECT DEFAULT
SELEC 1
SELECT 'é', a, b, , c FROM users
SELECT (1 + (2)) + 3) + (4)
SELECT 1 FROM
SELECT 'unterminated
