-- Lectern: online courses, as people write SQL by hand. A fifth of its statements are writes, and its queries
-- are of the kinds that are hardest to keep. docs/apps.md explains this file's form.

CREATE TABLE students (id bigint PRIMARY KEY, name text NOT NULL, points integer NOT NULL, seen_at timestamp NOT NULL);
ROWS students(20000, 0.9): id = id, name = text(14), points = int(0, 5000), seen_at = time;

CREATE TABLE courses (id bigint PRIMARY KEY, subject integer NOT NULL, title text NOT NULL, created_at timestamp NOT NULL);
ROWS courses(2000, 0.8): id = id, subject = int(1, 40), title = text(30), created_at = time;

CREATE TABLE enrolments (id bigint PRIMARY KEY, student_id bigint NOT NULL, course_id bigint NOT NULL, read_at timestamp NOT NULL);
ROWS enrolments(80000, 0.9, student_id, course_id): id = id, student_id = parent(4), course_id = either(30, skewed(courses), any(courses)), read_at = time;

CREATE TABLE lessons (id bigint PRIMARY KEY, course_id bigint NOT NULL, title text NOT NULL);
ROWS lessons(40000, 0.9): id = id, course_id = parent(20), title = text(30);

CREATE TABLE completions (student_id bigint, lesson_id bigint, score integer NOT NULL, PRIMARY KEY (student_id, lesson_id));
ROWS completions(300000, 0.9, student_id, lesson_id): _e = any(enrolments), student_id = enrolments.student_id(_e),
    lesson_id = child(enrolments.course_id(_e), 20), score = int(0, 100);

CREATE TABLE topics (id bigint PRIMARY KEY, course_id bigint NOT NULL, author_id bigint NOT NULL, title text NOT NULL,
    views integer NOT NULL, created_at timestamp NOT NULL);
ROWS topics(60000, 0.9): id = id, course_id = either(10, skewed(courses), any(courses)), author_id = skewed(students), title = text(40), views = int(0, 99), created_at = time;

CREATE TABLE posts (id bigint PRIMARY KEY, topic_id bigint NOT NULL, author_id bigint NOT NULL, body text NOT NULL,
    created_at timestamp NOT NULL);
ROWS posts(400000, 0.9): id = id, topic_id = either(30, skewed(topics), any(topics)), author_id = skewed(students), body = text(120), created_at = time;

CREATE TABLE mutes (student_id bigint, muted_id bigint, PRIMARY KEY (student_id, muted_id));
ROWS mutes(40000, 0.9, student_id, muted_id): student_id = any(students), muted_id = skewed(students);

CREATE INDEX ON courses (subject, created_at DESC, id DESC);
CREATE INDEX ON enrolments (student_id, course_id);
CREATE INDEX ON enrolments (course_id);
CREATE INDEX ON lessons (course_id, id);
CREATE INDEX ON completions (lesson_id, score);
CREATE INDEX ON topics (course_id, created_at DESC, id DESC);
CREATE INDEX ON posts (topic_id, created_at, id);

CREATE CACHE student AS SELECT id, name, points FROM students WHERE id = $1;

CREATE CACHE unread AS
SELECT e.course_id, count(t.id) AS unread FROM enrolments e
LEFT JOIN topics t ON t.course_id = e.course_id AND t.created_at > e.read_at
WHERE e.student_id = $1 GROUP BY e.course_id ORDER BY e.course_id;

CREATE CACHE standing AS
SELECT count(*) AS ahead FROM completions mine JOIN completions other ON other.lesson_id = mine.lesson_id AND other.score > mine.score
WHERE mine.student_id = $1;

CREATE CACHE active_topics AS
SELECT t.id, t.title FROM topics t WHERE t.course_id = $1
ORDER BY (SELECT max(p.created_at) FROM posts p WHERE p.topic_id = t.id) DESC NULLS LAST, t.id LIMIT 15;

CREATE CACHE newest_posts AS
SELECT p.id, p.body, p.created_at, s.name FROM posts p JOIN students s ON s.id = p.author_id
WHERE p.topic_id = $1 AND NOT EXISTS (SELECT 1 FROM mutes m WHERE m.student_id = $2 AND m.muted_id = p.author_id)
ORDER BY p.created_at DESC, p.id DESC LIMIT 10;

CREATE CACHE older_posts AS
SELECT p.id, p.body, p.created_at, s.name FROM posts p JOIN students s ON s.id = p.author_id
WHERE p.topic_id = $1 AND (p.created_at, p.id) < ($2, $3) ORDER BY p.created_at DESC, p.id DESC LIMIT 10;

CREATE CACHE to_do AS
SELECT l.id, l.title FROM lessons l
WHERE l.course_id = $1 AND NOT EXISTS (SELECT 1 FROM completions c WHERE c.student_id = $2 AND c.lesson_id = l.id)
ORDER BY l.id LIMIT 5;

CREATE CACHE suggested AS
SELECT c.id, c.title, (SELECT count(*) FROM enrolments n WHERE n.course_id = c.id) AS students FROM courses c
WHERE c.subject = $1 AND NOT EXISTS (SELECT 1 FROM enrolments e WHERE e.student_id = $2 AND e.course_id = c.id)
ORDER BY c.created_at DESC, c.id DESC LIMIT 10;

CREATE CACHE grades AS
SELECT l.course_id, count(*) AS done, round(avg(c.score), 1) AS mean FROM completions c JOIN lessons l ON l.id = c.lesson_id
WHERE c.student_id = $1 GROUP BY l.course_id ORDER BY l.course_id;

PREPARE topic AS SELECT id, title, views FROM topics WHERE id = $1;
PREPARE count_view AS UPDATE topics SET views = views + 1 WHERE id = $1;
PREPARE catch_up AS UPDATE enrolments SET read_at = $1 WHERE id = $2;
PREPARE add_topic AS INSERT INTO topics VALUES ($1, $2, $3, $4, 0, $5);
PREPARE add_post AS INSERT INTO posts VALUES ($1, $2, $3, $4, $5) RETURNING id;
PREPARE delete_post AS DELETE FROM posts WHERE id = $1;
PREPARE complete AS
INSERT INTO completions VALUES ($1, $2, $3) ON CONFLICT (student_id, lesson_id) DO UPDATE SET score = excluded.score;
PREPARE award AS UPDATE students SET points = points + $1 WHERE id = $2;
PREPARE seen AS UPDATE students SET seen_at = $1 WHERE id = $2;
PREPARE mute AS INSERT INTO mutes VALUES ($1, $2) ON CONFLICT DO NOTHING;
PREPARE unmute AS DELETE FROM mutes WHERE student_id = $1;

PAGE home(200): s = hot(students), student(s), unread(s), suggested(int(1, 40), s);
PAGE sign_in(60): s = hot(students), student(s), seen(now, s);
PAGE course(170): s = hot(students), c = enrolments.course_id(child(s, 4)), to_do(c, s), active_topics(c);
PAGE forum(60): e = child(hot(students), 4), active_topics(enrolments.course_id(e)), catch_up(now, e);
PAGE read_topic(120): s = hot(students), t = hot(topics), topic(t), newest_posts(t, s), count_view(t);
PAGE scroll(100): s = hot(students), t = skewed(topics), newest_posts(t, s),
    older_posts(t, last(newest_posts.created_at), last(newest_posts.id));
PAGE progress(100): s = hot(students), grades(s), standing(s);
PAGE finish(70): s = hot(students), c = enrolments.course_id(child(s, 4)),
    begin(), complete(s, child(c, 20), int(0, 100)), award(int(1, 9), s), commit(), to_do(c, s);
PAGE reply(80): s = hot(students), t = hot(topics), add_post(new(posts), t, s, text(120), now), newest_posts(t, s);
PAGE ask(15): s = hot(students), c = enrolments.course_id(child(s, 4)), t = new(topics),
    begin(), add_topic(t, c, s, text(40), now), add_post(new(posts), t, s, text(120), now), commit();
PAGE moderate(15): newest_posts(hot(topics), hot(students)), delete_post(first(newest_posts.id));
PAGE mute_one(7): mute(hot(students), skewed(students));
PAGE unmute_all(3): unmute(hot(students));
