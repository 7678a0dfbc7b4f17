//! Quillhouse's statements, prepared on one connection.
//!
//! Tributary gets the queries exactly as the schema has them. PostgreSQL gets the same results by
//! the fastest means: a vote counter on `threads`, which are therefore deleted by a flag.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use tokio_postgres::types::{FromSql, Type};
use tokio_postgres::{Client, Row, Statement};

use super::driver::{Driver, Table, Values};
use super::{Failure, Rows, System, Target};
use crate::job::{Line, PAGE, Query, Read, RowKey, Write};

/// PostgreSQL counts microseconds from 2000.
const EPOCH_MICROS: i64 = 946_684_800_000_000;

/// In the order of `Query::ALL`.
const TUNED_READS: [&str; 5] = [
    "SELECT votes FROM threads WHERE id = $1",
    "SELECT c.id, c.body, c.created_at, u.name FROM comments c JOIN users u ON u.id = c.author_id
     WHERE c.thread_id = $1 ORDER BY c.id DESC LIMIT 50",
    "SELECT t.id, t.title, t.created_at, u.name, t.votes
     FROM (SELECT id, title, created_at, author_id, votes FROM threads
           WHERE author_id = ANY (ARRAY(SELECT followee_id FROM follows WHERE follower_id = $1))
             AND NOT deleted
           ORDER BY created_at DESC, id DESC LIMIT 50) t
     LEFT JOIN users u ON u.id = t.author_id
     ORDER BY t.created_at DESC, t.id DESC",
    "SELECT id, title, votes FROM threads WHERE board_id = $1 AND NOT deleted
     ORDER BY votes DESC, id LIMIT 50",
    "SELECT id, title, votes FROM threads WHERE NOT deleted ORDER BY votes DESC, id LIMIT 50",
];

/// Each statement, and what PostgreSQL runs in its place, in the order of `Write`'s variants.
const WRITES: [(&str, Option<&str>); 11] = [
    (
        "INSERT INTO votes (thread_id, user_id) VALUES ($1, $2)",
        Some(
            "WITH vote AS (INSERT INTO votes (thread_id, user_id) VALUES ($1, $2))
             UPDATE threads SET votes = votes + 1 WHERE id = $1",
        ),
    ),
    (
        "DELETE FROM votes WHERE thread_id = $1 AND user_id = $2",
        Some(
            "WITH gone AS (DELETE FROM votes WHERE thread_id = $1 AND user_id = $2 RETURNING 1)
             UPDATE threads SET votes = votes - 1 WHERE id = $1 AND EXISTS (SELECT FROM gone)",
        ),
    ),
    (
        "INSERT INTO comments (thread_id, id, author_id, body, created_at)
         VALUES ($1, $2, $3, $4, $5)",
        None,
    ),
    (
        "INSERT INTO threads (id, board_id, author_id, title, body, created_at)
         VALUES ($1, $2, $3, $4, $5, $6)",
        None,
    ),
    ("INSERT INTO follows (follower_id, followee_id) VALUES ($1, $2)", None),
    ("DELETE FROM follows WHERE follower_id = $1 AND followee_id = $2", None),
    ("UPDATE comments SET body = $3 WHERE thread_id = $1 AND id = $2", None),
    ("UPDATE threads SET title = $2 WHERE id = $1", None),
    ("DELETE FROM comments WHERE thread_id = $1 AND id = $2", None),
    ("DELETE FROM threads WHERE id = $1", Some("UPDATE threads SET deleted = true WHERE id = $1")),
    ("UPDATE users SET name = $2 WHERE id = $1", None),
];

/// Likewise, in the order of `RowKey`'s variants.
const ROWS: [(&str, Option<&str>); 5] = [
    ("SELECT name FROM users WHERE id = $1", None),
    (
        "SELECT title FROM threads WHERE id = $1",
        Some("SELECT title FROM threads WHERE id = $1 AND NOT deleted"),
    ),
    ("SELECT body FROM comments WHERE thread_id = $1 AND id = $2", None),
    ("SELECT ''::text FROM votes WHERE thread_id = $1 AND user_id = $2", None),
    ("SELECT ''::text FROM follows WHERE follower_id = $1 AND followee_id = $2", None),
];

/// The rows of `comment_page` in another shape, so that a second cache counts its hits apart.
pub fn twin_sql() -> String {
    Query::CommentPage.sql().replace("u.name", "u.name, c.thread_id")
}

/// Connects to `host:port` as the user `tributary`, or to a `postgres://` URL.
pub async fn connect(address: &str) -> Result<Client> {
    match address.contains("://") {
        true => tributary_security::connect(address).await,
        false => {
            tributary_security::connect(&format!("postgres://tributary@{address}/tributary")).await
        }
    }
}

/// Lets a `COPY` be of any size. Other systems, and older versions, may refuse the setting, and need none.
pub async fn allow_batches(client: &Client) {
    _ = client.batch_execute("SET tributary.copy_in_batches = on").await;
}

const FIRST_WRITE: usize = TUNED_READS.len();
const FIRST_ROW: usize = FIRST_WRITE + WRITES.len();

/// The reads, then the writes, and then the rows.
pub(super) struct Prepared {
    driver: Driver,
    system: System,
}

impl Prepared {
    pub async fn open(target: &Target, node: usize) -> Result<Prepared, Failure> {
        let (tuned, twin) = (target.system != System::Tributary, target.twin.then(twin_sql));
        let reads = Query::ALL.map(|query| (query.sql(), Some(TUNED_READS[query as usize])));
        let all = reads.into_iter().chain(WRITES).chain(ROWS);
        let mut texts: Vec<_> =
            all.map(|(plain, other)| other.filter(|_| tuned).unwrap_or(plain)).collect();
        if let Some(twin) = &twin {
            texts[Query::CommentPage as usize] = twin;
        }
        Ok(Prepared { driver: Driver::open(target, node, &texts).await?, system: target.system })
    }

    pub fn client(&self) -> &Client {
        match &self.driver {
            Driver::Stock(client, _) => client,
            Driver::Lean(..) => unreachable!("the rival with Redis uses the stock driver"),
        }
    }

    pub async fn read(&self, Read { query, key }: Read) -> Result<Rows, Failure> {
        let table =
            by_key(query, key, async |it| self.driver.query(query as usize, it).await).await?;
        let has_no_counter = query == Query::VoteCount
            && self.system != System::Tributary
            && lines(query, &table).is_ok_and(|lines| lines.is_empty());
        Ok(if has_no_counter { Rows::Count(0) } else { Rows::Sql(query, table) })
    }

    /// Whether it changed a row.
    pub async fn write(&self, write: &Write) -> Result<bool, Failure> {
        let time = |micros: &i64| UNIX_EPOCH + Duration::from_micros(*micros as u64);
        let (index, params): (usize, Values) = match write {
            Write::Vote { thread, user } => (0, &[thread, user]),
            Write::Unvote { thread, user } => (1, &[thread, user]),
            Write::Comment { thread, id, author, body, at } => {
                (2, &[thread, id, author, body, &time(at)])
            }
            Write::Post { id, board, author, title, body, at } => {
                (3, &[id, board, author, title, body, &time(at)])
            }
            Write::Follow { follower, followee } => (4, &[follower, followee]),
            Write::Unfollow { follower, followee } => (5, &[follower, followee]),
            Write::EditComment { thread, id, body } => (6, &[thread, id, body]),
            Write::EditTitle { id, title } => (7, &[id, title]),
            Write::DeleteComment { thread, id } => (8, &[thread, id]),
            Write::DeleteThread { id } => (9, &[id]),
            Write::Rename { user, name } => (10, &[user, name]),
        };
        match self.driver.change(FIRST_WRITE + index, params).await? {
            rows @ 0..=1 => Ok(rows == 1),
            rows => Err(Failure::Fatal(anyhow!("{write:?} changed {rows} rows"))),
        }
    }

    pub async fn row(&self, row: RowKey) -> Result<Option<String>, Failure> {
        let (index, params): (usize, Values) = match &row {
            RowKey::User(id) => (0, &[id]),
            RowKey::Thread(id) => (1, &[id]),
            RowKey::Comment { thread, id } => (2, &[thread, id]),
            RowKey::Vote { thread, user } => (3, &[thread, user]),
            RowKey::Follow { follower, followee } => (4, &[follower, followee]),
        };
        let (table, mut text) = (self.driver.query(FIRST_ROW + index, params).await?, None);
        let read = table.each(|columns| {
            text = Some(String::from_utf8(columns.concat())?);
            Ok(())
        });
        read.map(|()| text).map_err(Failure::Fatal)
    }
}

/// Calls `run` with the query's arguments.
async fn by_key<T>(query: Query, key: i64, run: impl AsyncFnOnce(Values) -> T) -> T {
    let values: Values = match query {
        Query::FrontPage => &[],
        Query::TopThreads => &[&(key as i32)],
        _ => &[&key],
    };
    run(values).await
}

/// Runs a statement that takes the same argument as the query.
pub(super) async fn query_by_key(
    client: &Client,
    statement: &Statement,
    query: Query,
    key: i64,
) -> Result<Vec<Row>, tokio_postgres::Error> {
    by_key(query, key, async |values| client.query(statement, values).await).await
}

/// A column's bytes, which must not be null. Decoding no further keeps the generator cheap.
pub struct Raw<'a>(pub &'a [u8]);

impl<'a> FromSql<'a> for Raw<'a> {
    fn from_sql(_: &Type, raw: &'a [u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Raw(raw))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub(super) fn number(bytes: &[u8]) -> Result<i64> {
    Ok(i64::from_be_bytes(bytes.try_into().context("a number is not 8 bytes long")?))
}

pub(super) fn timestamp(bytes: &[u8]) -> Result<i64> {
    Ok(number(bytes)?.saturating_add(EPOCH_MICROS))
}

pub(super) fn lines(query: Query, table: &Table) -> Result<Vec<Line<'_>>> {
    let mut lines = Vec::with_capacity(if query == Query::VoteCount { 1 } else { PAGE });
    table.each(|columns| {
        let blank = Line::default();
        lines.push(match (query, columns) {
            (Query::VoteCount, &[votes]) => Line { votes: number(votes)?, ..blank },
            (Query::CommentPage, &[id, text, at, name, ..]) => {
                Line { id: number(id)?, text, at: timestamp(at)?, name, ..blank }
            }
            (Query::Feed, &[id, text, at, name, votes]) => {
                Line { id: number(id)?, text, at: timestamp(at)?, name, votes: number(votes)? }
            }
            (Query::TopThreads | Query::FrontPage, &[id, text, votes]) => {
                Line { id: number(id)?, text, votes: number(votes)?, ..blank }
            }
            _ => bail!("a row has {} columns", columns.len()),
        });
        Ok(())
    })?;
    Ok(lines)
}
