-- The relations that the planner and the executor are given. `#1` is a column, `^#1` an outer one.
CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL)
--> table users (id bigint!, name text!) key [0] revision 0
CREATE TABLE threads (id bigint PRIMARY KEY, board_id integer NOT NULL, author_id bigint NOT NULL, title text NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL DEFAULT now())
--> table threads (id bigint!, board_id integer!, author_id bigint!, title text!, body text!, created_at timestamp with time zone! = Ambient(Now)()) key [0] revision 0
CREATE TABLE comments (thread_id bigint, id bigint, author_id bigint NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (thread_id, id))
--> table comments (thread_id bigint!, id bigint!, author_id bigint!, body text!, created_at timestamp with time zone! = Ambient(Now)()) key [0, 1] revision 0
CREATE TABLE votes (thread_id bigint, user_id bigint, PRIMARY KEY (thread_id, user_id))
--> table votes (thread_id bigint!, user_id bigint!) key [0, 1] revision 0
CREATE TABLE follows (follower_id bigint, followee_id bigint, PRIMARY KEY (follower_id, followee_id))
--> table follows (follower_id bigint!, followee_id bigint!) key [0, 1] revision 0

SELECT count(*) AS votes FROM votes WHERE thread_id = $1
--> (bigint) -> (votes bigint)
--> Project #0
-->   Aggregate [] Count(1)
-->     Filter #0 = $1
-->       Table votes
SELECT c.id, c.body, c.created_at, u.name FROM comments c JOIN users u ON u.id = c.author_id WHERE c.thread_id = $1 ORDER BY c.id DESC LIMIT 50
--> (bigint) -> (id bigint, body text, created_at timestamp with time zone, name text)
--> Project #1, #3, #4, #6
-->   Limit 50
-->     Sort #1 desc
-->       Filter #0 = $1
-->         InnerJoin #5 = #2
-->           Table comments
-->           Table users
SELECT t.id, t.title, count(v.user_id) AS votes FROM threads t LEFT JOIN votes v ON v.thread_id = t.id WHERE t.board_id = $1 GROUP BY t.id, t.title ORDER BY votes DESC, t.id LIMIT 50
--> (integer) -> (id bigint, title text, votes bigint)
--> Project #0, #1, #2
-->   Limit 50
-->     Sort #2 desc, #0
-->       Aggregate [#0, #3] Count(#7)
-->         Filter #1 = $1
-->           LeftJoin #6 = #0
-->             Table threads
-->             Table votes
SELECT t.id, t.title, count(v.user_id) AS votes FROM threads t LEFT JOIN votes v ON v.thread_id = t.id GROUP BY t.id, t.title ORDER BY votes DESC, t.id LIMIT 50
--> () -> (id bigint, title text, votes bigint)
--> Project #0, #1, #2
-->   Limit 50
-->     Sort #2 desc, #0
-->       Aggregate [#0, #3] Count(#7)
-->         LeftJoin #6 = #0
-->           Table threads
-->           Table votes
SELECT t.id, t.title, t.created_at, u.name, coalesce(v.votes, 0) AS votes FROM follows f JOIN threads t ON t.author_id = f.followee_id LEFT JOIN users u ON u.id = t.author_id LEFT JOIN (SELECT thread_id, count(*) AS votes FROM votes GROUP BY thread_id) v ON v.thread_id = t.id WHERE f.follower_id = $1 ORDER BY t.created_at DESC, t.id DESC LIMIT 50
--> (bigint) -> (id bigint, title text, created_at timestamp with time zone, name text, votes bigint)
--> Project #2, #5, #7, #9, Coalesce(#11, 0)
-->   Limit 50
-->     Sort #7 desc, #2 desc
-->       Filter #0 = $1
-->         LeftJoin #10 = #2
-->           LeftJoin #8 = #4
-->             InnerJoin #4 = #1
-->               Table follows
-->               Table threads
-->             Table users
-->           Project #0, #1
-->             Aggregate [#0] Count(1)
-->               Table votes

-- `IN` in a conjunct is one subquery, with the equality in its filter.
SELECT title FROM threads WHERE board_id = 1 AND author_id IN (SELECT followee_id FROM follows WHERE follower_id = $1)
--> (bigint) -> (title text)
--> Project #3
-->   Filter And(#1 = 1, #6)
-->     Exists
-->       Table threads
-->       Filter And(#0 = $1, ^#2 = #1)
-->         Table follows
SELECT id FROM threads WHERE (created_at, id) < ($1, $2) AND board_id IN (1, '2') AND id IN ($3) FOR UPDATE
--> (timestamp with time zone, bigint, bigint) -> (id bigint) locks
--> Project #0
-->   Lock
-->     Filter And(Or(#5 < $1, And(#5 = $1, #0 < $2)), #1 = any {1, 2}, #0 = any Array($3))
-->       Table threads
SELECT id, (SELECT count(*) FROM votes WHERE thread_id = id) FROM threads ORDER BY id LIMIT 5
--> () -> (id bigint, count bigint)
--> Project #0, #6
-->   Scalar
-->     Limit 5
-->       Sort #0
-->         Table threads
-->     Project #0
-->       Aggregate [] Count(1)
-->         Filter #0 = ^#0
-->           Table votes
SELECT id, title, count(*) FROM threads JOIN votes ON thread_id = id GROUP BY id HAVING count(*) > 1
--> () -> (id bigint, title text, count bigint)
--> Project #0, #1, #2
-->   Filter #2 > 1
-->     Aggregate [#0, #3] Count(1)
-->       InnerJoin #6 = #0
-->         Table threads
-->         Table votes
SELECT random() AS r FROM users ORDER BY r
--> () -> (r double precision)
--> Project #0
-->   Sort #0
-->     Project Ambient(Random)()
-->       Table users
SELECT shard, replicas FROM tributary.shards
--> () -> (shard integer, replicas integer[])
--> Project #0, #2
-->   System tributary.shards

INSERT INTO threads VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING
--> Insert Some(Any)
--> Values $1, $2, $3, $4, $5, Ambient(Now)()
UPDATE users SET name = $2 WHERE id = $1
--> Update #1 := $2
--> Filter #0 = $1
-->   Table users
DELETE FROM votes WHERE thread_id = $1 AND user_id = $2
--> Delete
--> Filter And(#0 = $1, #1 = $2)
-->   Table votes
TRUNCATE votes, follows
--> Delete
--> Table votes
--> Delete
--> Table follows
