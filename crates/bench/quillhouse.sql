-- Quillhouse: its tables and the queries behind its pages. crates/bench/README.md describes the load.
-- All but the words CREATE CACHE name AS is plain PostgreSQL.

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
