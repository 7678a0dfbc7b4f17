CREATE TABLE t (id int PRIMARY KEY, name text, short varchar(20), padded char(6))
INSERT INTO t SELECT n, it, it, left(it, 3) FROM unnest('{Émile,émile,EMILE,Zoë,ΟΔΌΣ,οδός,Straße,STRASSE,İzmir,ırmak,Irmak,Яна,ǅ,ﬁn,Ì,中,"",NULL}'::text[]) WITH ORDINALITY u (it, n)
cached: SELECT id, lower(name COLLATE "en-US-x-icu"), upper(short COLLATE "en-US-x-icu"), lower(name), lower(padded COLLATE "en-US-x-icu") FROM t ORDER BY id
SELECT id, lower(name COLLATE "tr-x-icu"), upper(name COLLATE "tr-x-icu"), lower(name COLLATE "lt-x-icu"), upper(name COLLATE "el-x-icu") FROM t ORDER BY id
SELECT lower(upper(name COLLATE "en-US-x-icu")), upper(lower(name) COLLATE "en-US-x-icu"), lower('É' COLLATE "en-US-x-icu"), lower(NULL COLLATE "en-US-x-icu") FROM t ORDER BY id
cached: SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") = lower('ÉMILE' COLLATE "en-US-x-icu") ORDER BY id
cached: SELECT id FROM t WHERE upper(name COLLATE "en-US-x-icu") <> 'STRASSE' ORDER BY id
cached: SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") IN ('émile', lower('ЯНА' COLLATE "en-US-x-icu")) ORDER BY id
SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") = ANY('{zoë,οδός}') OR upper(name COLLATE "en-US-x-icu") <> ALL('{ÉMILE}') ORDER BY id
cached: SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") LIKE 'é%' ORDER BY id
cached: SELECT id FROM t WHERE name COLLATE "en-US-x-icu" ILIKE 'É_I%' ORDER BY id
cached: SELECT id FROM t WHERE short NOT ILIKE '%Ό_' COLLATE "en-US-x-icu" ORDER BY id
SELECT id, name COLLATE "en-US-x-icu" ILIKE 'i_zmir', name COLLATE "tr-x-icu" ILIKE 'I%', name COLLATE "en-US-x-icu" ILIKE '%σ', name COLLATE "en-US-x-icu" ILIKE 'É!m%' ESCAPE '!' FROM t ORDER BY id
SELECT id, padded COLLATE "en-US-x-icu" = 'Ì', padded COLLATE "en-US-x-icu" LIKE 'Ì', name COLLATE "en-US-x-icu" = 'émile', name COLLATE "en-US-x-icu" IN ('Zoë', '') FROM t ORDER BY id

-- The collation passes through the function, and so decides the order too.
cached: SELECT id FROM t ORDER BY lower(name COLLATE "en-US-x-icu"), id LIMIT 9
cached: SELECT lower(name COLLATE "en-US-x-icu") AS folded, id FROM t ORDER BY folded DESC, id
cached: SELECT upper(name COLLATE "en-US-x-icu"), count(*) FROM t GROUP BY 1 ORDER BY 1
SELECT count(*), lower(name COLLATE "en-US-x-icu") FROM t GROUP BY lower(name COLLATE "en-US-x-icu") ORDER BY lower(name COLLATE "en-US-x-icu")
SELECT DISTINCT lower(name COLLATE "en-US-x-icu") FROM t
cached: SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") < 'f' ORDER BY id

CREATE TABLE users (id int PRIMARY KEY, name text, folded text CHECK (folded = lower(folded COLLATE "en-US-x-icu")))
CREATE UNIQUE INDEX ON users (lower(name COLLATE "en-US-x-icu"))
INSERT INTO users VALUES (1, 'Émile', lower('Émile' COLLATE "en-US-x-icu")) RETURNING upper(name COLLATE "en-US-x-icu")
fails: INSERT INTO users VALUES (2, 'éMILE', NULL)
fails: INSERT INTO users VALUES (2, 'Zoë', 'zoË')
INSERT INTO users SELECT id + 10, name, lower(name COLLATE "en-US-x-icu") FROM t WHERE id IN (2, 4, 5) ON CONFLICT (lower(name COLLATE "en-US-x-icu")) DO UPDATE SET name = excluded.name
UPDATE users SET name = upper(name COLLATE "en-US-x-icu") WHERE lower(name COLLATE "en-US-x-icu") = 'zoë'
ALTER TABLE users RENAME name TO nick
fails: INSERT INTO users VALUES (3, 'zoë', NULL)
SELECT * FROM users WHERE lower(nick COLLATE "en-US-x-icu") = lower('ÉMILE' COLLATE "en-US-x-icu")
SELECT * FROM users ORDER BY id

-- Here it would have to be carried further.
refused: SELECT max(lower(name COLLATE "en-US-x-icu")) FROM t
refused: SELECT folded FROM (SELECT lower(name COLLATE "en-US-x-icu") AS folded FROM t) s ORDER BY folded
refused: WITH s AS (SELECT lower(name COLLATE "en-US-x-icu") AS folded FROM t) SELECT * FROM s ORDER BY 1
refused: SELECT lower(name COLLATE "en-US-x-icu") FROM t UNION SELECT 'a' ORDER BY 1
refused: SELECT (SELECT lower(name COLLATE "en-US-x-icu")) < 'f' FROM t
refused: SELECT lower(name COLLATE "en-US-x-icu") || 'a' FROM t ORDER BY 1
refused: SELECT DISTINCT lower(name COLLATE "en-US-x-icu") FROM t ORDER BY 1
refused: SELECT name COLLATE "en-US-x-icu" FROM t ORDER BY 1
refused: SELECT id FROM t WHERE lower(name COLLATE "en-US-x-icu") BETWEEN 'a' AND 'f'
refused: SELECT id FROM t WHERE name COLLATE "en-US-x-icu" ~* 'é'
refused: SELECT id FROM t WHERE padded COLLATE "en-US-x-icu" ILIKE 'ì'
refused: SELECT id FROM t WHERE name COLLATE "en-US-x-icu" ILIKE short COLLATE "tr-x-icu"
refused: SELECT initcap(name COLLATE "en-US-x-icu") FROM t
refused: CREATE VIEW v AS SELECT lower(name COLLATE "en-US-x-icu") FROM t
