CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE bans (id int PRIMARY KEY, who int, ends timestamptz, days int, tags text[])
CREATE VIEW shown AS SELECT id, who, ''::text AS note, ends > now() AS live FROM bans
INSERT INTO users VALUES (1), (2), (3)
INSERT INTO bans VALUES (1, 1, now(), 5, '{a}'), (2, 1, now() + interval '1 day', 6, '{a,b}'), (3, 2, now(), 7, '{a}')

-- A row that has just expired must not look like padding.
refused: CREATE CACHE c AS SELECT DISTINCT u.id FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() WHERE b.id IS NULL
refused: CREATE CACHE c AS SELECT u.id, count(b.id) FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() WHERE b.id IS NULL GROUP BY 1
refused: CREATE CACHE c AS SELECT u.id, array_agg(DISTINCT days) FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() GROUP BY 1
refused: CREATE CACHE c AS SELECT u.id, min(coalesce(days, 0)) FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() GROUP BY 1
refused: CREATE CACHE c AS SELECT u.id, bool_and(b.id IS NOT NULL) FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() GROUP BY 1
cached: SELECT u.id FROM users u WHERE NOT EXISTS (SELECT FROM bans WHERE who = u.id AND ends > now())
cached: SELECT DISTINCT u.id FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() WHERE days > 1
cached: SELECT DISTINCT u.id FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() WHERE u.id = 3 OR b.id IS NOT NULL
cached: SELECT u.id, min(days * 2), count(DISTINCT CASE WHEN days > 5 THEN u.id END), bool_or(b.id IS NOT NULL), array_agg(DISTINCT days) FILTER (WHERE b.id IS NOT NULL), count(DISTINCT u.id) FROM users u LEFT JOIN bans b ON who = u.id AND ends > now() GROUP BY 1

-- Nothing reads the comparison.
cached: SELECT id, note FROM shown WHERE who = 1
cached: SELECT count(*) FROM shown WHERE who = 1
cached: SELECT u.id FROM users u LEFT JOIN bans b ON b.id = u.id AND ends > now()

-- The parts of a group have arrays.
cached: SELECT count(DISTINCT tags), max(tags) FROM bans WHERE ends > now() - interval '1 day'
cached: SELECT array_agg(id ORDER BY tags, id) FROM bans WHERE ends > now() - interval '1 day'
