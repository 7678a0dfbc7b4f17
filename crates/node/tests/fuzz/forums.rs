//! A forum's trees, best replies and ranks, cached and compared with PostgreSQL under random writes.
//!
//! Scores often tie, and a comment may be moved beneath its own reply.

use crate::corners::compare_through;
use crate::dice::Dice;

const TABLES: &str = "
    CREATE TABLE comments (post int, id int, parent int, score int, PRIMARY KEY (post, id));
    CREATE TABLE users (id int PRIMARY KEY, team int, karma int, points bigint)";

/// A `#` is a key.
const QUERIES: &str = "\
WITH RECURSIVE t AS (SELECT id, ARRAY[-score, id] AS path FROM comments WHERE post = # AND parent IS NULL UNION ALL SELECT c.id, t.path || ARRAY[-c.score, c.id] FROM t JOIN comments c ON c.post = # AND c.parent = t.id) SELECT id FROM t ORDER BY path LIMIT 9
WITH RECURSIVE up AS (SELECT id, parent FROM comments WHERE post = 1 AND id = # UNION SELECT c.id, c.parent FROM up JOIN comments c ON c.post = 1 AND c.id = up.parent) TABLE up
WITH RECURSIVE down AS (SELECT id, 0 AS depth FROM comments WHERE post = # AND id = 3 UNION ALL SELECT c.id, depth + 1 FROM down JOIN comments c ON c.parent = down.id WHERE depth < 3) SELECT depth, count(*) FROM down GROUP BY 1 ORDER BY 1
WITH RECURSIVE down(id) AS (SELECT # UNION SELECT c.id FROM down JOIN comments c ON c.parent = down.id) SELECT id, rank() OVER (ORDER BY karma) FROM down LEFT JOIN users USING (id) ORDER BY id
SELECT parent, id FROM (SELECT *, row_number() OVER (PARTITION BY parent ORDER BY score DESC, id) AS n FROM comments WHERE post = #) r WHERE n <= 2 ORDER BY parent, id
SELECT post, id, n FROM (SELECT *, row_number() OVER (PARTITION BY post ORDER BY score, id) AS n FROM comments) r WHERE post IN (1, #) AND n <= 3 ORDER BY post, n
SELECT id, n, m FROM (SELECT id, rank() OVER w AS n, dense_rank() OVER w AS m FROM comments WHERE post = # WINDOW w AS (ORDER BY score DESC)) r WHERE n <= 3 ORDER BY id
SELECT id, sum(score) OVER (ORDER BY id), lead(score) OVER (PARTITION BY parent ORDER BY id) FROM comments WHERE post = # ORDER BY id
SELECT id, rank() OVER (ORDER BY karma DESC) AS place FROM users ORDER BY place, id LIMIT 4 OFFSET #
SELECT 1 + count(*) FROM users WHERE karma > (SELECT karma FROM users WHERE id = #)
SELECT id, (SELECT count(*) FROM users o WHERE o.team = u.team AND o.points <= u.points) FROM users u WHERE id % 2 + 1 = # ORDER BY id
SELECT place FROM (SELECT id, rank() OVER (ORDER BY karma DESC) AS place FROM users) r WHERE id = #
SELECT id, place FROM (SELECT id, row_number() OVER (PARTITION BY team ORDER BY points, id) AS place FROM users) r WHERE id IN (#, 3, 4, 5, 6) ORDER BY id";

fn write(dice: &mut Dice) -> String {
    let (post, id, other) = (1 + dice.below(2), dice.below(12), dice.below(12));
    let parent = if dice.percent(25) { "NULL".into() } else { other.to_string() };
    let (score, team) = (dice.below(4), dice.pick(&["1", "2", "NULL"]));
    let karma = ["NULL", "-129", "-1", "0", "0", "127", "128", "16384", "4194303", "2147483647"];
    let (points, karma) = (dice.pick(&karma), dice.pick(&karma));
    let scale = dice.pick(&[1, 1, 1i64 << 31]);
    match dice.below(10) {
        0..4 => format!(
            "INSERT INTO comments VALUES ({post}, {id}, {parent}, {score})
             ON CONFLICT (post, id) DO UPDATE SET parent = {parent}"
        ),
        4 => format!("UPDATE comments SET score = {score} WHERE parent = {other} OR id = {id}"),
        5 => format!("DELETE FROM comments WHERE post = {post} AND id = {id}"),
        6 => format!("DELETE FROM users WHERE id = {id}"),
        _ => format!(
            "INSERT INTO users VALUES ({id}, {team}, {karma}, {points}::bigint * {scale})
             ON CONFLICT (id) DO UPDATE SET karma = {karma}, points = excluded.points"
        ),
    }
}

#[test]
fn a_forums_pages_agree_with_postgres() {
    let queries = ["1", "2"].map(|key| QUERIES.replace('#', key)).join("\n");
    let queries = Vec::from_iter(queries.lines().map(String::from));
    for seed in 0..2 {
        let mut dice = Dice::new(seed);
        let together = |_| Vec::from_iter((0..=dice.below(4)).map(|_| write(&mut dice))).join("; ");
        compare_through(TABLES, &queries, &Vec::from_iter((0..70).map(together)), true);
    }
}
