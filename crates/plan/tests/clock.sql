-- Queries that compare with the time.
CREATE TABLE users (id bigint PRIMARY KEY, name text);
CREATE TABLE sessions (token text PRIMARY KEY, user_id bigint, expires timestamptz);
CREATE TABLE posts (id bigint PRIMARY KEY, author bigint, title text, score int, created timestamptz);
CREATE TABLE votes (post bigint, voter bigint, created timestamptz, PRIMARY KEY (post, voter));

CREATE CACHE session AS SELECT u.name FROM sessions s JOIN users u ON u.id = s.user_id WHERE token = $1 AND expires > now();
CREATE CACHE is_online AS SELECT EXISTS (SELECT FROM sessions WHERE user_id = $1 AND expires > $2);
CREATE CACHE hour AS SELECT id, title FROM posts WHERE created > now() - interval '1 hour' ORDER BY score DESC LIMIT 25;
CREATE CACHE week AS SELECT p.id, p.title, count(v.voter) FROM posts p LEFT JOIN votes v ON v.post = p.id
WHERE p.created > now() - interval '7 days' GROUP BY p.id ORDER BY 3 DESC LIMIT 25;
CREATE CACHE published AS SELECT id, title FROM posts WHERE author = $1 AND created <= now() ORDER BY created DESC LIMIT 25;
CREATE CACHE rate AS SELECT count(*) FROM posts WHERE author = $1 AND created > now() - interval '1 hour';
CREATE CACHE today AS SELECT count(*) FROM posts WHERE created >= CURRENT_DATE;
CREATE CACHE hot WITH (clock_tick = '1 min') AS SELECT p.id, p.title FROM posts p LEFT JOIN votes v ON v.post = p.id
WHERE p.created > now() - interval '3 days' GROUP BY p.id
ORDER BY count(v.voter) / power(date_part('epoch', now() - p.created) / 3600 + 2, 1.5) DESC LIMIT 25;
