SELECT * FROM users WHERE id = #
SELECT id FROM users WHERE mail = 'u#'
SELECT id FROM users WHERE name = 'user#'
SELECT id, n FROM posts WHERE author = # ORDER BY id DESC LIMIT 1
SELECT id, n FROM posts WHERE tag = 'LONG' AND author = #
SELECT id, n FROM posts WHERE tag IN ('tag#', 'LONG') AND n = 1
SELECT id FROM posts WHERE author = # OR n = 1
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.id = #
SELECT p.id, b.name FROM users u JOIN posts p ON author = u.id LEFT JOIN users b ON b.id = u.boss WHERE u.id = #
SELECT u.id, p.id FROM users u LEFT JOIN posts p ON p.author = u.id AND u.id = #
SELECT u.id, p.id FROM posts p RIGHT JOIN users u ON p.author = u.id AND u.boss = # AND p.n = 0
SELECT u.id, p.id FROM users u FULL JOIN posts p ON p.author = u.id AND p.id = #
SELECT u.id FROM users u LEFT JOIN posts p ON p.author = u.id WHERE u.boss = # AND p.id IS NULL
SELECT id, (SELECT sum(v.n) FROM other.votes v WHERE post = posts.id) FROM posts WHERE author = #
SELECT id, (SELECT count(*) FROM other.votes WHERE posts.author = # AND post = posts.id) FROM posts
SELECT name FROM users WHERE id IN (SELECT voter FROM other.votes WHERE post = #)
SELECT name FROM users WHERE id NOT IN (SELECT voter FROM other.votes WHERE post = #)
SELECT name FROM users WHERE id = # AND id IN (SELECT author FROM posts ORDER BY n DESC, id LIMIT 3)
SELECT name FROM users WHERE id = # AND NOT EXISTS (SELECT FROM links WHERE a = users.id AND b < 4)
SELECT * FROM (SELECT id, author, rank() OVER (ORDER BY n, id) FROM posts) r WHERE author = #
SELECT * FROM (SELECT DISTINCT ON (n) author FROM posts ORDER BY n, id) r WHERE author = #
SELECT * FROM (SELECT author FROM posts EXCEPT SELECT b FROM links WHERE a = 1) r WHERE author = #
SELECT id, votes, total FROM posts LEFT JOIN scores ON post = id WHERE author = #
SELECT name FROM links JOIN users ON id = b WHERE a = #
SELECT id, day FROM events WHERE post = #
SELECT id, owner FROM notes WHERE post = #
SELECT notes.id, name FROM notes JOIN users ON users.id = owner WHERE notes.id = #
SELECT id, owner FROM all_notes WHERE post = #
SELECT id, current_user, timestamptz '2020-01-01 0:00Z' FROM posts WHERE to_tsvector(body) @@ to_tsquery('cat')
WITH RECURSIVE up AS (SELECT id, boss FROM users WHERE id = # UNION SELECT u.id, u.boss FROM up JOIN users u ON u.id = up.boss) TABLE up
WITH RECURSIVE down AS (SELECT b FROM links WHERE a = # UNION SELECT id FROM down JOIN users ON boss = b) SELECT id, n FROM down JOIN posts ON id = b
SELECT name FROM users JOIN (SELECT author FROM posts WHERE id = # UNION SELECT b FROM links WHERE a = #) u ON author = id
SELECT id FROM users WHERE boss = id AND # > 0
SELECT name FROM pairs JOIN users ON id = b WHERE a = #
