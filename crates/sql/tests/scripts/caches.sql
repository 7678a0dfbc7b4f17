-- Which cache serves a query, and with what arguments.
CREATE TABLE posts (id bigint PRIMARY KEY, author int, title text, price numeric)
--> table posts (id bigint!, author integer, title text, price numeric) key [0] revision 0
CREATE TABLE users (id int PRIMARY KEY, name text)
--> table users (id integer!, name text) key [0] revision 0

CREATE CACHE page AS SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author = $1 ORDER BY p.id DESC LIMIT $2 OFFSET $3
--> (integer, bigint, bigint) -> (id bigint, name text)
select POSTS.id as x, name from posts inner join users on users.id=author where (author = 7) order by 1 desc limit 10
--> page(7, 10, 0)
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author IN ($2) ORDER BY p.id DESC OFFSET $1 + 1
--> page($2, Null, Math(Add, Int4)($1, 1))
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author IN (1, 2) ORDER BY p.id DESC LIMIT 10
--> uncached: select p.id, u.name from posts p join users u on u.id = p.author where p.author in ($1) order by p.id desc limit 10
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author = 7 ORDER BY p.id DESC NULLS LAST LIMIT 10
--> uncached: select p.id, u.name from posts p join users u on u.id = p.author where p.author = $1 order by p.id desc nulls last limit 10
SELECT p.id, u.name FROM posts p LEFT JOIN users u ON u.id = p.author WHERE p.author = 7 ORDER BY p.id DESC LIMIT 10
--> uncached: select p.id, u.name from posts p left join users u on u.id = p.author where p.author = $1 order by p.id desc limit 10
SELECT p.id, p.title FROM posts p JOIN users u ON u.id = p.author WHERE p.author = 7 ORDER BY p.id DESC LIMIT 10
--> uncached: select p.id, p.title from posts p join users u on u.id = p.author where p.author = $1 order by p.id desc limit 10
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author = u.id ORDER BY p.id DESC LIMIT 10
--> uncached: select p.id, u.name from posts p join users u on u.id = p.author where p.author = u.id order by p.id desc limit 10

-- A list of parameters is one argument.
CREATE CACHE titles AS SELECT title FROM posts WHERE id IN ($1, $2, $3) AND author <> $4
--> (bigint[], integer) -> (title text)
SELECT title FROM posts WHERE id IN (5, 6) AND author <> 0
--> titles({5, 6}, 0)
SELECT title FROM posts WHERE id IN ($1, 6) AND author <> $2
--> titles(Array($1, 6), $2)
SELECT title FROM posts WHERE id = ANY($1) AND author <> 0
--> titles($1, 0)
SELECT title FROM posts WHERE id = '5' AND author <> 0
--> titles({5}, 0)
SELECT title FROM posts WHERE id NOT IN (5, -6) AND author <> 0
--> uncached: select title from posts where id not in ($1) and author <> 0

-- A parameter that is used twice takes one value, and a literal of the cache only itself.
CREATE CACHE either AS SELECT count(*) FROM posts WHERE (id = $1 OR author = $1) AND title = 'x'
--> (bigint) -> (count bigint)
SELECT count(1) FROM posts WHERE (id = 3 OR author = 3) AND title = 'x'
--> either(3)
SELECT count(*) FROM posts WHERE (id = 3 OR author = 4) AND title = 'x'
--> uncached: select count(*) from posts where (id = $1 or author = $2) and title = $3
SELECT count(*) FROM posts WHERE (id = 3 OR author = 3) AND title = $1
--> uncached: select count(*) from posts where (id = $1 or author = $2) and title = $3
SELECT count(DISTINCT 1) FROM posts WHERE (id = 3 OR author = 3) AND title = 'x'
--> uncached: select count(distinct 1) from posts where (id = $1 or author = $2) and title = $3
CREATE CACHE pair AS SELECT id FROM users WHERE id IN ($1, $2) AND id >= $1
--> (integer, integer) -> (id integer)
SELECT id FROM users WHERE id IN (1, 2) AND id >= 1
--> pair(1, 2)
SELECT id FROM users WHERE id IN (1, 2, 3) AND id >= 1
--> uncached: select id from users where id in ($1) and id >= $2
CREATE CACHE echo AS SELECT $1::int FROM users
--> (integer) -> (int4 integer)
SELECT 5 FROM users
--> echo(5)
SELECT 5::bigint FROM users
--> uncached: select 5::bigint from users
SELECT (random() * 5)::int FROM users
--> uncached: select (random() * 5)::int from users

-- A cache outlives a new column, and holds on to those that it reads.
CREATE CACHE prolific AS SELECT name FROM users WHERE EXISTS (SELECT * FROM posts WHERE author = users.id AND id > $1)
--> (bigint) -> (name text)
CREATE CACHE whole AS SELECT * FROM users WHERE id = $1
--> (integer) -> (id integer, name text)
ALTER TABLE posts ADD body text
--> table posts (id bigint!, author integer, title text, price numeric, body text) key [0] revision 1
ALTER TABLE users ADD bio text
--> table users (id integer!, name text, bio text) key [0] revision 1
SELECT p.id, u.name FROM posts p JOIN users u ON u.id = p.author WHERE p.author = 7 ORDER BY p.id DESC LIMIT 10
--> page(7, 10, 0)
SELECT name FROM users WHERE EXISTS (SELECT 1 FROM posts WHERE author = users.id AND id > 4)
--> prolific(4)
SELECT * FROM users WHERE id = 1
--> uncached: select * from users where id = $1
SELECT id, name FROM users WHERE id = 1
--> whole(1)
ALTER TABLE posts DROP price
--> table posts (id bigint!, author integer, title text, <price numeric>, body text) key [0] revision 2
ALTER TABLE posts DROP title
--> 2BP01: cannot drop column title of table posts because cache titles, cache either depend on it
ALTER TABLE users DROP name
--> 2BP01: cannot drop column name of table users because cache page, cache prolific, cache whole depend on it
ALTER TABLE posts ALTER author TYPE bigint
--> 0A000: cannot alter the type of column "author" because cache page depends on it

EVICT CACHE page
--> EvictCache { cache: CacheId(3), arguments: None }
EVICT CACHE page (1, '2', 3)
--> EvictCache { cache: CacheId(3), arguments: Some([Const(Int(1)), Const(Int(2)), Const(Int(3))]) }
EVICT CACHE titles (5, 0)
--> EvictCache { cache: CacheId(4), arguments: Some([Const(Array([Int(5)])), Const(Int(0))]) }
EVICT CACHE page (1)
--> 42601: cache "page" takes 3 arguments, not 1
EVICT CACHE page ('x', 2, 3)
--> 22P02: invalid input syntax for type integer: "x" (at 19)
EVICT CACHE missing
--> 42704: cache "missing" does not exist
DROP CACHE IF EXISTS "Odd ""Name"""; drop cache PAGE; SHOW CACHES; SHOW UNCACHED QUERIES;;
--> DropCache { name: "Odd \"Name\"", if_exists: true }
--> DropCache { name: "page", if_exists: false }
--> ShowCaches
--> ShowUncachedQueries
DROP CACHE a b
--> 42601: syntax error at or near "b" (at 14)
CREATE CACHE AS SELECT 1
--> 42601: syntax error at or near "AS" (at 14)
CREATE CACHE x AS DELETE FROM users
--> 42601: syntax error at or near "DELETE" (at 19)
CREATE CACHE x AS
--> 42601: syntax error at end of input (at 18)
CREATE CACHE x AS SELECT missing FROM users
--> 42703: column "missing" does not exist (at 26)
CREATE CACHE x WITH (clock_tick = '1 month') AS SELECT now()
--> 22023: invalid value for parameter "clock_tick": "1 month"
CREATE CACHE x WITH (clock_tick = '0') AS SELECT now()
--> 22023: invalid value for parameter "clock_tick": "0"
CREATE CACHE x WITH (clock_tick = 60) AS SELECT now()
--> 42601: syntax error at or near "60" (at 35)
CREATE CACHE x WITH (ttl = '1 min') AS SELECT now()
--> 22023: unrecognized parameter "ttl"
CREATE CACHE x AS SELECT random()
--> 0A000: a function such as random() or clock_timestamp() in a cached query is not supported
CREATE CACHE x AS SELECT * FROM users FOR SHARE
--> 0A000: FOR UPDATE in a cached query is not supported
DROP TABLE posts
--> 2BP01: cannot drop table posts because cache page, cache titles, cache either, cache prolific depend on it
DROP TABLE posts CASCADE
--> NOTICE: drop cascades to cache page
--> NOTICE: drop cascades to cache titles
--> NOTICE: drop cascades to cache either
--> NOTICE: drop cascades to cache prolific
--> 1 tables, 0 sources, 0 sequences, 0 unvalidated
