//! Quillhouse's statements, prepared on one connection of the stock driver.
//!
//! Tributary gets the queries exactly as the schema has them. PostgreSQL gets the same results by
//! the fastest means: a vote counter on `threads`, which are therefore deleted by a flag.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{FromSql, ToSql, Type};
use tokio_postgres::{Client, Row, Statement};

use super::{Failure, Rows, System, Target};
use crate::job::{Line, Query, Read, RowKey, Write};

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

pub(super) struct Prepared {
    client: Client,
    system: System,
    reads: Vec<Statement>,
    writes: Vec<Statement>,
    rows: Vec<Statement>,
}

impl Prepared {
    pub async fn open(target: &Target, node: usize) -> Result<Prepared, Failure> {
        let failure = |error: anyhow::Error| {
            error.downcast::<tokio_postgres::Error>().map_or_else(Failure::Fatal, Failure::from)
        };
        let (client, system) =
            (connect(&target.sql[node % target.sql.len()]).await.map_err(failure)?, target.system);
        if target.local_commit {
            client.batch_execute("SET synchronous_commit = local").await?;
        }
        let tuned = system != System::Tributary;
        let prepare = |statements: &[(&'static str, Option<&'static str>)]| {
            let texts =
                statements.iter().map(|(plain, other)| other.filter(|_| tuned).unwrap_or(plain));
            try_join_all(texts.map(|text| client.prepare(text)).collect::<Vec<_>>())
        };
        let reads = Query::ALL.map(|query| (query.sql(), Some(TUNED_READS[query as usize])));
        let (mut reads, writes) = (prepare(&reads).await?, prepare(&WRITES).await?);
        if target.twin {
            reads[Query::CommentPage as usize] = client.prepare(&twin_sql()).await?;
        }
        let rows = prepare(&ROWS).await?;
        Ok(Prepared { client, system, reads, writes, rows })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub async fn read(&self, Read { query, key }: Read) -> Result<Rows, Failure> {
        let statement = &self.reads[query as usize];
        let rows = query_by_key(&self.client, statement, query, key).await?;
        let has_no_counter =
            rows.is_empty() && query == Query::VoteCount && self.system != System::Tributary;
        Ok(if has_no_counter { Rows::Count(0) } else { Rows::Sql(query, rows) })
    }

    /// Whether it changed a row.
    pub async fn write(&self, write: &Write) -> Result<bool, Failure> {
        let time = |micros: &i64| UNIX_EPOCH + Duration::from_micros(*micros as u64);
        let (index, params): (usize, &[&(dyn ToSql + Sync)]) = match write {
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
        match self.client.execute(&self.writes[index], params).await {
            Ok(rows @ 0..=1) => Ok(rows == 1),
            Ok(rows) => Err(Failure::Fatal(anyhow!("{write:?} changed {rows} rows"))),
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn row(&self, row: RowKey) -> Result<Option<String>, Failure> {
        let (index, params): (usize, &[&(dyn ToSql + Sync)]) = match &row {
            RowKey::User(id) => (0, &[id]),
            RowKey::Thread(id) => (1, &[id]),
            RowKey::Comment { thread, id } => (2, &[thread, id]),
            RowKey::Vote { thread, user } => (3, &[thread, user]),
            RowKey::Follow { follower, followee } => (4, &[follower, followee]),
        };
        let rows = self.client.query(&self.rows[index], params).await?;
        let text = rows.first().map(|row| row.try_get(0)).transpose();
        text.map_err(|error| Failure::Fatal(error.into()))
    }
}

/// Runs a statement that takes the same argument as the query.
pub(super) async fn query_by_key(
    client: &Client,
    statement: &Statement,
    query: Query,
    key: i64,
) -> Result<Vec<Row>, tokio_postgres::Error> {
    let params: &[&(dyn ToSql + Sync)] = match query {
        Query::FrontPage => &[],
        Query::TopThreads => &[&(key as i32)],
        _ => &[&key],
    };
    client.query(statement, params).await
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

pub(super) fn lines(query: Query, rows: &[Row]) -> Result<Vec<Line<'_>>> {
    let mut lines = Vec::with_capacity(rows.len());
    for row in rows {
        let column = |index: usize| row.try_get(index).map(|raw: Raw| raw.0);
        let mut line = Line::default();
        if query != Query::VoteCount {
            (line.id, line.text) = (number(column(0)?)?, column(1)?);
        }
        if matches!(query, Query::CommentPage | Query::Feed) {
            (line.at, line.name) = (timestamp(column(2)?)?, column(3)?);
        }
        if query != Query::CommentPage {
            line.votes = number(column(row.len().saturating_sub(1))?)?;
        }
        lines.push(line);
    }
    Ok(lines)
}
