CREATE TABLE users (
    id   bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE threads (
    id         bigint PRIMARY KEY,
    board_id   integer NOT NULL,
    author_id  bigint NOT NULL,
    title      text NOT NULL,
    body       text NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE comments (
    thread_id  bigint,
    id         bigint,
    author_id  bigint NOT NULL,
    body       text NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (thread_id, id)
);

CREATE TABLE votes (
    thread_id bigint,
    user_id   bigint,
    PRIMARY KEY (thread_id, user_id)
);

CREATE TABLE follows (
    follower_id bigint,
    followee_id bigint,
    PRIMARY KEY (follower_id, followee_id)
);

CREATE CACHE vote_count AS
SELECT count(*) AS votes FROM votes WHERE thread_id = $1;

CREATE CACHE comment_page AS
SELECT c.id, c.body, c.created_at, u.name
FROM comments c JOIN users u ON u.id = c.author_id
WHERE c.thread_id = $1
ORDER BY c.id DESC LIMIT 50;

CREATE CACHE top_threads AS
SELECT t.id, t.title, count(v.user_id) AS votes
FROM threads t LEFT JOIN votes v ON v.thread_id = t.id
WHERE t.board_id = $1
GROUP BY t.id, t.title
ORDER BY votes DESC, t.id LIMIT 50;

CREATE CACHE front_page AS
SELECT t.id, t.title, count(v.user_id) AS votes
FROM threads t LEFT JOIN votes v ON v.thread_id = t.id
GROUP BY t.id, t.title
ORDER BY votes DESC, t.id LIMIT 50;

CREATE CACHE feed AS
SELECT t.id, t.title, t.created_at, u.name, coalesce(v.votes, 0) AS votes
FROM follows f
JOIN threads t ON t.author_id = f.followee_id
LEFT JOIN users u ON u.id = t.author_id
LEFT JOIN (SELECT thread_id, count(*) AS votes FROM votes GROUP BY thread_id) v ON v.thread_id = t.id
WHERE f.follower_id = $1
ORDER BY t.created_at DESC, t.id DESC LIMIT 50;

CREATE CACHE posts_by_author AS SELECT count(*), max(created_at) FROM threads WHERE author_id = $1;

CREATE CACHE followed_threads AS
SELECT id, (SELECT count(*) FROM comments c WHERE c.thread_id = t.id) FROM threads t
WHERE author_id IN (SELECT followee_id FROM follows WHERE follower_id = $1)
ORDER BY created_at DESC, id DESC LIMIT 20;

CREATE CACHE next_page AS
SELECT id, title FROM threads WHERE board_id = $1 AND (created_at, id) < ($2, $3)
ORDER BY created_at DESC, id DESC LIMIT $4;

CREATE CACHE counts AS
SELECT thread_id, count(*) FROM votes WHERE thread_id = ANY($1) GROUP BY thread_id;

CREATE CACHE unvoted AS
SELECT t.id FROM threads t WHERE t.author_id = $1
AND NOT EXISTS (SELECT FROM votes v WHERE v.thread_id = t.id AND v.user_id = $2);

CREATE CACHE mutual AS
SELECT a.followee_id FROM follows a JOIN follows b ON b.followee_id = a.followee_id
WHERE a.follower_id = $1 AND b.follower_id = $2;

CREATE CACHE busiest_commenters AS
SELECT author_id, count(*) FROM comments GROUP BY author_id ORDER BY 2 DESC LIMIT 10;

CREATE TABLE messages (id bigint PRIMARY KEY, sender bigint, recipient bigint, sent timestamptz, body text);

CREATE CACHE conversation AS
SELECT id FROM messages WHERE (sender = $1 AND recipient = $2) OR (sender = $2 AND recipient = $1)
ORDER BY sent DESC, id DESC LIMIT 50;

CREATE CACHE threads_by_name AS
SELECT id FROM threads WHERE author_id = (SELECT id FROM users WHERE name = $1)
ORDER BY id DESC LIMIT 10;

CREATE CACHE mailbox AS
SELECT id, sent FROM messages WHERE sender = $1
UNION ALL SELECT id, sent FROM messages WHERE recipient = $1
ORDER BY sent DESC LIMIT 10;

CREATE CACHE voted_by_name AS
SELECT t.id FROM threads t LEFT JOIN votes v ON v.thread_id = t.id LEFT JOIN users u ON u.id = v.user_id
WHERE u.name = $1;

-- An order that reads a parent and its children is not stored. Each parent has a window of its own.
CREATE TABLE topics (id bigint PRIMARY KEY, board bigint, pinned boolean NOT NULL);
CREATE TABLE remarks (topic bigint, id bigint, body text, PRIMARY KEY (topic, id));
CREATE CACHE pinned_first AS SELECT r.id, r.body FROM remarks r JOIN topics t ON t.id = r.topic WHERE t.board = $1 ORDER BY t.pinned DESC, r.id DESC LIMIT 10 OFFSET $2;

-- Window functions, recursions and ranks.
CREATE TABLE replies (topic int, id int, parent int, points int, PRIMARY KEY (topic, id));
CREATE TABLE players (id int PRIMARY KEY, league int, rating int);
CREATE CACHE best_replies AS SELECT id FROM (SELECT id, rank() OVER (PARTITION BY parent ORDER BY points DESC) n FROM replies WHERE topic = $1) r WHERE n <= 3;
CREATE CACHE best_of_each AS SELECT topic, id FROM (SELECT *, row_number() OVER (PARTITION BY topic ORDER BY points DESC) n FROM replies) r WHERE topic = ANY($1) AND n <= $2;
CREATE CACHE standings AS SELECT id, rank() OVER (ORDER BY rating DESC) place FROM players WHERE league = $1 ORDER BY place, id LIMIT 20;
CREATE CACHE reply_tree AS WITH RECURSIVE t AS (SELECT id FROM replies WHERE topic = $1 AND parent IS NULL UNION ALL SELECT r.id FROM t JOIN replies r ON r.topic = $1 AND r.parent = t.id) TABLE t;
CREATE CACHE place_by_count AS SELECT 1 + count(*) FROM players WHERE rating > (SELECT rating FROM players WHERE id = $1);
CREATE CACHE place_by_window AS SELECT n FROM (SELECT id, rank() OVER (ORDER BY rating DESC) n FROM players) r WHERE id = $1;
