//! The queries that clients read, with or without a cache.
//!
//! Invariant: each has one right answer. One that ends in an `ORDER BY` orders its rows totally.

use tributary_value::Row;

use crate::dice::Dice;
use crate::tables::Domain::{self, Below, Thread, User};
use crate::tables::{ACCOUNT_COUNT, Scale, TABLES};

pub struct Query {
    pub name: String,
    pub sql: String,
    params: &'static [Domain],
}

/// `LIMIT k` stands for the scenario's limit.
const QUERIES: &[(&str, &[Domain], &str)] = &[
    ("vote_count", &[Thread], "SELECT count(*) AS votes FROM votes WHERE thread_id = $1"),
    (
        "comment_page",
        &[Thread],
        "SELECT c.id, c.body, c.created_at, u.name FROM comments c \
         JOIN users u ON u.id = c.author_id WHERE c.thread_id = $1 ORDER BY c.id DESC LIMIT k",
    ),
    (
        "top_threads",
        &[Below(3)],
        "SELECT t.id, t.title, count(v.user_id) AS votes \
         FROM threads t LEFT JOIN votes v ON v.thread_id = t.id WHERE t.board_id = $1 \
         GROUP BY t.id, t.title ORDER BY votes DESC, t.id LIMIT k",
    ),
    (
        "front_page",
        &[],
        "SELECT t.id, t.title, count(v.user_id) AS votes \
         FROM threads t LEFT JOIN votes v ON v.thread_id = t.id \
         GROUP BY t.id, t.title ORDER BY votes DESC, t.id LIMIT k",
    ),
    (
        "feed",
        &[User],
        "SELECT t.id, t.title, t.created_at, u.name, coalesce(v.votes, 0) AS votes \
         FROM follows f JOIN threads t ON t.author_id = f.followee_id \
         LEFT JOIN users u ON u.id = t.author_id \
         LEFT JOIN (SELECT thread_id, count(*) AS votes FROM votes GROUP BY thread_id) v \
         ON v.thread_id = t.id \
         WHERE f.follower_id = $1 ORDER BY t.created_at DESC, t.id DESC LIMIT k",
    ),
    ("votes_cast", &[User], "SELECT count(*) FROM votes WHERE user_id = $1"),
    (
        "karma",
        &[User],
        "SELECT count(*) FROM threads t JOIN votes v ON v.thread_id = t.id WHERE t.author_id = $1",
    ),
    (
        "active_span",
        &[User],
        "SELECT min(created_at), max(created_at), count(*) FROM comments WHERE author_id = $1",
    ),
    (
        "vote_counts",
        &[Thread, Thread, Thread],
        "SELECT thread_id, count(*) FROM votes WHERE thread_id IN ($1, $2, $3) GROUP BY thread_id",
    ),
    (
        "titles",
        &[Thread, Thread],
        "SELECT t.id, t.title, u.name FROM threads t LEFT JOIN users u ON u.id = t.author_id \
         WHERE t.id IN ($1, $2)",
    ),
    (
        "two_hops",
        &[User],
        "SELECT b.followee_id, count(*) FROM follows a \
         JOIN follows b ON b.follower_id = a.followee_id WHERE a.follower_id = $1 \
         GROUP BY b.followee_id",
    ),
    (
        "pupils",
        &[User],
        "SELECT m.email, p.email, p.score FROM members m \
         LEFT JOIN members p ON p.mentor = m.id WHERE m.id = $1",
    ),
    (
        "newest_comments_of_newest_threads",
        &[Below(3)],
        "SELECT t.id, c.id, c.body FROM (SELECT id FROM threads WHERE board_id = $1 \
         ORDER BY created_at DESC, id LIMIT 3) t JOIN comments c ON c.thread_id = t.id \
         ORDER BY c.created_at DESC, t.id, c.id LIMIT k",
    ),
    (
        "commenters",
        &[Below(3)],
        "SELECT DISTINCT c.author_id FROM threads t JOIN comments c ON c.thread_id = t.id \
         WHERE t.board_id = $1",
    ),
    (
        "most_followed",
        &[],
        "SELECT followee_id, count(*) AS followers FROM follows GROUP BY followee_id \
         HAVING count(*) > 1 ORDER BY followers DESC, followee_id LIMIT k",
    ),
    (
        "voted_on_board",
        &[User, Below(3)],
        "SELECT t.id, t.title FROM votes v JOIN threads t ON t.id = v.thread_id \
         WHERE v.user_id = $1 AND t.board_id = $2",
    ),
    (
        "contributions",
        &[User],
        "SELECT id, title FROM threads WHERE author_id = $1 \
         UNION ALL SELECT id, body FROM comments WHERE author_id = $1",
    ),
    (
        "digest",
        &[Below(3)],
        "SELECT t.id, (SELECT c.body FROM comments c WHERE c.thread_id = t.id \
         ORDER BY c.created_at DESC, c.id LIMIT 1), \
         (SELECT max(v.user_id) FROM votes v WHERE v.thread_id = t.id), \
         EXISTS (SELECT 1 FROM follows f WHERE f.follower_id = t.author_id) \
         FROM threads t WHERE t.board_id = $1 ORDER BY t.created_at DESC, t.id LIMIT k",
    ),
    (
        "bookmarks",
        &[User],
        "SELECT t.id, t.title, t.body, u.name FROM votes v JOIN threads t ON t.id = v.thread_id \
         JOIN users u ON u.id = t.author_id WHERE v.user_id = $1 \
         ORDER BY t.created_at DESC, t.id LIMIT k",
    ),
    (
        "activity",
        &[User],
        "SELECT id, id AS thread, created_at, 0 AS kind FROM threads WHERE author_id = $1 \
         UNION ALL SELECT id, thread_id, created_at, 1 FROM comments WHERE author_id = $1 \
         ORDER BY created_at DESC, id, thread, kind LIMIT k",
    ),
    (
        "next_page",
        &[Below(3), Thread],
        "SELECT t.id, t.title FROM threads t WHERE t.board_id = $1 AND t.id > $2 \
         AND EXISTS (SELECT 1 FROM votes v WHERE v.thread_id = t.id) ORDER BY t.id LIMIT k",
    ),
    ("balance", &[Below(ACCOUNT_COUNT)], "SELECT balance, marks FROM accounts WHERE id = $1"),
    (
        "branch",
        &[Below(2)],
        "SELECT sum(balance), min(balance), max(balance) FROM accounts WHERE branch = $1",
    ),
    ("total", &[], "SELECT sum(balance), count(*) FROM accounts"),
];

/// These may stand in for the queries of the same names. A sum, unlike a count, shows it if a group's
/// changes were applied out of order.
const SUMS: [(&str, &str); 3] = [
    (
        "vote_count",
        "SELECT sum(user_id + 1), avg(user_id), count(*) FROM votes WHERE thread_id = $1",
    ),
    (
        "karma",
        "SELECT sum(v.user_id + 1), count(*) FILTER (WHERE v.user_id > 0) FROM follows f \
         JOIN votes v ON v.thread_id = f.followee_id WHERE f.follower_id = $1",
    ),
    (
        "active_span",
        "SELECT sum(followee_id + 1), bool_or(followee_id > 0) FROM follows WHERE follower_id = $1",
    ),
];

/// Where those are among [`all`].
pub fn sums() -> impl Iterator<Item = usize> {
    (0..CACHEABLE).filter(|at| SUMS.iter().any(|(name, _)| *name == QUERIES[*at].0))
}

/// The first so many of [`all`] may get caches. The rest scan one table each.
pub const CACHEABLE: usize = QUERIES.len();

pub fn all(limit: usize, has_sums: bool) -> Vec<Query> {
    let sum = |name| SUMS.iter().find(|it| has_sums && it.0 == name).map(|it| it.1);
    let cacheable = QUERIES.iter().map(|(name, params, sql)| Query {
        name: (*name).into(),
        sql: sum(*name).unwrap_or(sql).replace("LIMIT k", &format!("LIMIT {limit}")),
        params,
    });
    let scans = TABLES.iter().map(|table| Query {
        name: table.name.into(),
        sql: format!("SELECT * FROM {} WHERE {} + 1 > 0", table.name, table.columns[0].0),
        params: &[],
    });
    cacheable.chain(scans).collect()
}

impl Query {
    pub fn create_cache(&self) -> String {
        format!("CREATE CACHE IF NOT EXISTS {} AS {}", self.name, self.sql)
    }

    pub fn draw_args(&self, scale: Scale, dice: &mut Dice) -> Row {
        self.params.iter().map(|domain| domain.draw(scale, dice)).collect()
    }

    pub fn is_ordered(&self) -> bool {
        self.sql.contains("ORDER BY")
    }
}
