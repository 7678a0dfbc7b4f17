CREATE TABLE posts (id int PRIMARY KEY, tags int[], names text[], prices numeric[])
CREATE TABLE tags (id int PRIMARY KEY, wide bigint, name text, price numeric)
INSERT INTO posts VALUES (1, '{3,1,3,NULL}', '{a,a,b}', '{1.0,1.00,2}'), (2, '{}', '{}', '{}'), (3, NULL, NULL, NULL), (4, '{NULL}', '{NULL}', '{NULL}'), (5, '{2,9,1}', '{c,z}', '{1}')
INSERT INTO tags VALUES (1, 1, 'a', 1), (2, 1, 'a', 1.000), (3, NULL, NULL, NULL), (4, 3, 'c', 2.0)
SELECT p.id, t.id FROM posts p JOIN tags t ON t.id = ANY(p.tags)
SELECT p.id, t.id FROM tags t JOIN posts p ON t.id = ANY(p.tags)
SELECT p.id, t.id FROM posts p LEFT JOIN tags t ON t.id = ANY(p.tags)
SELECT p.id, t.id FROM tags t LEFT JOIN posts p ON t.id = ANY(p.tags)
SELECT p.id, t.id FROM posts p FULL JOIN tags t ON t.id = ANY(p.tags) AND t.id = p.id
SELECT p.id, t.id FROM posts p, tags t WHERE t.wide = ANY(p.tags) AND t.name = ANY(p.names)
SELECT p.id, t.id FROM posts p LEFT JOIN tags t ON t.price = ANY(p.prices) AND t.id > p.id
SELECT p.id, t.id FROM tags t LEFT JOIN posts p ON t.price = ANY(p.prices)
SELECT p.id, t.id FROM posts p JOIN tags t ON t.id = ANY(p.tags) WHERE p.id = 1
SELECT p.id, t.id FROM posts p JOIN tags t ON t.id = ANY(p.tags) WHERE t.id = 3
SELECT p.id, t.id FROM posts p JOIN tags t ON t.id <> ALL(p.tags)
SELECT p.id FROM posts p JOIN tags t ON t.id = ANY(p.tags) ORDER BY p.id LIMIT 3
SELECT a.id, b.id FROM tags a JOIN tags b ON a.id IN (b.id, b.wide)
SELECT o.id, (SELECT count(*) FROM tags t JOIN posts p ON t.id = ANY(p.tags) WHERE t.id >= o.id) FROM tags o
SELECT o.id, (SELECT count(*) FROM posts p JOIN tags t ON t.name = ANY(p.names) WHERE p.id >= o.id) FROM tags o
WITH RECURSIVE r AS (SELECT id, tags FROM posts WHERE id = 5 UNION SELECT p.id, p.tags FROM r JOIN posts p ON p.id = ANY(r.tags)) SELECT id FROM r
WITH RECURSIVE r AS (SELECT 3 AS id UNION SELECT p.id FROM r JOIN posts p ON r.id = ANY(p.tags)) SELECT id FROM r
SELECT p.id, t.id FROM posts p JOIN tags t ON t.id = ANY(p.tags) FOR UPDATE
UPDATE tags t SET name = 'x' FROM posts p WHERE t.id = ANY(p.tags) AND p.id = 1
DELETE FROM posts p USING tags t WHERE t.id = ANY(p.tags) AND t.id = 2
SELECT p.id, t.name FROM posts p, tags t
