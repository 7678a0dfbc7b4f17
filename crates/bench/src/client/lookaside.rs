//! The rival that teams build by hand: PostgreSQL behind a look-aside Redis.
//!
//! Lists of ids and the objects in them are cached apart, so that a write deletes few keys. A read
//! takes two round trips: the list, and then one `MGET` per Redis for everything in it. Whatever is
//! missing comes from PostgreSQL in one pipelined batch. A new or deleted thread deletes the feeds
//! of its author's followers. Only rankings, which any vote may change, expire after a second. Like
//! the real thing, it shows a stale value for a while when a fill races a write.
//!
//! All the clients of a thread share one connection to each Redis, as they would in an application
//! server. Redis then reads many commands with one system call, which is most of what it costs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{try_join_all, try_join3};
use redis::aio::MultiplexedConnection;
use redis::io::tcp::TcpSettings;
use redis::{AsyncConnectionConfig, FromRedisValue, RedisResult};
use tokio::sync::OnceCell;
use tokio_postgres::{Client, Row, Statement};

use super::sql::{Prepared, Raw, number, query_by_key, timestamp};
use super::{Failure, Rows};
use crate::job::{Line, Query, Read, Write};
use crate::random::{below, hash};

const TTL_MILLIS: u32 = 1000;
/// A list's entry is an id, a time and an author, none of which ever changes.
const ENTRY_BYTES: usize = 24;
/// A celebrity's followers are invalidated this many at a time, so that reads get in between.
const DELETED_AT_ONCE: usize = 500;
/// A fill that raced the write may store the old value after the first deletion.
const DELETED_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// In the order of `Query::ALL`, less the count.
const LISTS: [&str; 4] = [
    "SELECT id, created_at, author_id FROM comments WHERE thread_id = $1 ORDER BY id DESC LIMIT 50",
    "SELECT id, created_at, author_id FROM threads
     WHERE author_id = ANY (ARRAY(SELECT followee_id FROM follows WHERE follower_id = $1))
       AND NOT deleted
     ORDER BY created_at DESC, id DESC LIMIT 50",
    "SELECT id, created_at, author_id FROM threads WHERE board_id = $1 AND NOT deleted
     ORDER BY votes DESC, id LIMIT 50",
    "SELECT id, created_at, author_id FROM threads WHERE NOT deleted
     ORDER BY votes DESC, id LIMIT 50",
];
const THREADS: &str =
    "SELECT id, CASE WHEN deleted THEN '' ELSE title END, votes FROM threads WHERE id = ANY ($1)";
const NAMES: &str = "SELECT id, name FROM users WHERE id = ANY ($1)";
const COMMENTS: &str = "SELECT id, body FROM comments WHERE thread_id = $2 AND id = ANY ($1)";
const FOLLOWERS: &str = "SELECT ARRAY(SELECT follower_id FROM follows
    WHERE followee_id = (SELECT author_id FROM threads WHERE id = $1))";

/// Something cached. The value of one that does not exist is empty.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Key {
    List(Read),
    Votes(i64),
    /// Its votes and then its title, since every list that shows one shows both.
    Thread(i64),
    Name(i64),
    Comment {
        thread: i64,
        id: i64,
    },
}

impl Key {
    fn parts(self) -> (u8, i64, Option<i64>) {
        match self {
            Key::List(Read { query, key }) => (query as u8, key, None),
            Key::Votes(id) => (b'v', id, None),
            Key::Thread(id) => (b't', id, None),
            Key::Name(id) => (b'n', id, None),
            Key::Comment { thread, id } => (b'c', thread, Some(id)),
        }
    }

    fn add_to(self, command: &mut redis::Cmd) {
        let (tag, first, second) = self.parts();
        let mut bytes = [tag; 17];
        bytes[1..9].copy_from_slice(&first.to_be_bytes());
        bytes[9..].copy_from_slice(&second.unwrap_or(0).to_be_bytes());
        command.arg(&bytes[..if second.is_some() { 17 } else { 9 }]);
    }
}

pub async fn connect_redis(address: &str) -> RedisResult<MultiplexedConnection> {
    let tcp = TcpSettings::default().set_nodelay(true);
    let config = AsyncConnectionConfig::new().set_tcp_settings(tcp);
    let client = redis::Client::open(format!("redis://{address}"))?;
    client.get_multiplexed_async_connection_with_config(&config).await
}

thread_local! {
    static SHARED: RefCell<BTreeMap<String, Rc<OnceCell<MultiplexedConnection>>>> =
        RefCell::default();
}

/// This thread's connection to that Redis.
async fn shared_redis(address: &str) -> RedisResult<MultiplexedConnection> {
    let shared = SHARED.with_borrow_mut(|all| all.entry(address.into()).or_default().clone());
    shared.get_or_try_init(|| connect_redis(address)).await.cloned()
}

pub(super) struct Lookaside {
    servers: Vec<MultiplexedConnection>,
    lists: Vec<Statement>,
    threads: Statement,
    names: Statement,
    comments: Statement,
    followers: Statement,
}

/// A list, and for each entry the values of its `objects`.
pub(super) struct Assembled {
    query: Query,
    list: Vec<u8>,
    values: Vec<Vec<u8>>,
}

impl Assembled {
    /// Drops what was deleted since the list was cached, and sorts by the newer counts.
    pub fn lines(&self) -> Result<Vec<Line<'_>>> {
        let mut values = self.values.iter().map(Vec::as_slice);
        let mut next = || values.next().unwrap_or_default();
        let mut lines = Vec::with_capacity(self.list.len() / ENTRY_BYTES);
        for entry in self.list.chunks_exact(ENTRY_BYTES) {
            let mut line = Line { id: number(&entry[..8])?, text: next(), ..Line::default() };
            if self.query != Query::CommentPage {
                let (votes, title) = line.text.split_at_checked(8).unwrap_or((&[0; 8], &[]));
                (line.votes, line.text) = (number(votes)?, title);
            }
            if matches!(self.query, Query::CommentPage | Query::Feed) {
                (line.at, line.name) = (timestamp(&entry[8..16])?, next());
            }
            lines.extend((!line.text.is_empty()).then_some(line));
        }
        lines.sort_by_key(|line| self.query.order(line));
        Ok(lines)
    }
}

fn objects(read: Read, list: &[u8]) -> Result<Vec<Key>> {
    let mut keys = Vec::with_capacity(list.len() / ENTRY_BYTES * 2);
    for entry in list.chunks_exact(ENTRY_BYTES) {
        let (id, name) = (number(&entry[..8])?, Key::Name(number(&entry[16..])?));
        match read.query {
            Query::CommentPage => keys.extend([Key::Comment { thread: read.key, id }, name]),
            Query::Feed => keys.extend([Key::Thread(id), name]),
            _ => keys.push(Key::Thread(id)),
        }
    }
    Ok(keys)
}

/// `None` if that Redis need not be asked.
type Addressed = Option<(MultiplexedConnection, redis::Cmd)>;

async fn send<T: FromRedisValue + Default>(commands: &[Addressed]) -> RedisResult<Vec<T>> {
    let mut answers = Vec::with_capacity(commands.len());
    for addressed in commands {
        answers.push(async move {
            let Some((server, command)) = addressed else { return Ok(T::default()) };
            command.query_async(&mut server.clone()).await
        });
    }
    try_join_all(answers).await
}

fn column(row: &Row, index: usize) -> &[u8] {
    row.get::<_, Raw>(index).0
}

impl Lookaside {
    pub async fn open(addresses: &[String], sql: &Client) -> Result<Lookaside, Failure> {
        Ok(Lookaside {
            servers: try_join_all(addresses.iter().map(|address| shared_redis(address))).await?,
            lists: try_join_all(LISTS.map(|list| sql.prepare(list))).await?,
            threads: sql.prepare(THREADS).await?,
            names: sql.prepare(NAMES).await?,
            comments: sql.prepare(COMMENTS).await?,
            followers: sql.prepare(FOLLOWERS).await?,
        })
    }

    pub async fn read(&self, sql: &Prepared, read: Read) -> Result<Rows, Failure> {
        if read.query == Query::VoteCount {
            let values = self.fetch(sql.client(), &[Key::Votes(read.key)]).await?;
            return Ok(Rows::Count(number(&values[0]).unwrap_or(0)));
        }
        let list = self.list(sql.client(), read).await?;
        let keys = objects(read, &list).map_err(Failure::Fatal)?;
        let values = self.fetch(sql.client(), &keys).await?;
        Ok(Rows::Assembled(Assembled { query: read.query, list, values }))
    }

    pub async fn invalidate(&self, sql: &Client, write: &Write) -> Result<(), Failure> {
        let list = |query, key| Key::List(Read { query, key });
        let mut keys = match *write {
            Write::Vote { thread, .. } | Write::Unvote { thread, .. } => {
                vec![Key::Votes(thread), Key::Thread(thread)]
            }
            Write::Comment { thread, .. } | Write::DeleteComment { thread, .. } => {
                vec![list(Query::CommentPage, thread)]
            }
            Write::Post { board, .. } => vec![list(Query::TopThreads, board.into())],
            Write::Follow { follower, .. } | Write::Unfollow { follower, .. } => {
                vec![list(Query::Feed, follower)]
            }
            Write::EditComment { thread, id, .. } => vec![Key::Comment { thread, id }],
            Write::EditTitle { id, .. } | Write::DeleteThread { id } => vec![Key::Thread(id)],
            Write::Rename { user, .. } => vec![Key::Name(user)],
        };
        if let Write::Post { id, .. } | Write::DeleteThread { id } = write {
            let followers: Vec<i64> = sql.query_one(&self.followers, &[id]).await?.get(0);
            keys.extend(followers.into_iter().map(|follower| list(Query::Feed, follower)));
        }
        let chunks = keys.chunks(DELETED_AT_ONCE);
        let deletions: Vec<_> = chunks.map(|keys| self.commands("DEL", keys)).collect();
        let delete = async move || {
            for commands in &deletions {
                send::<()>(commands).await?;
            }
            RedisResult::Ok(())
        };
        delete().await?;
        tokio::spawn(async move {
            tokio::time::sleep(DELETED_AGAIN_AFTER).await;
            delete().await
        });
        Ok(())
    }

    fn home(&self, key: Key) -> usize {
        below(hash(0, key.parts().1 as u64), self.servers.len() as u64) as usize
    }

    async fn list(&self, sql: &Client, read: Read) -> Result<Vec<u8>, Failure> {
        if let Some(list) = self.get(&[Key::List(read)]).await?.pop().flatten() {
            return Ok(list);
        }
        let statement = &self.lists[read.query as usize - 1];
        let rows = query_by_key(sql, statement, read.query, read.key).await?;
        let columns = rows.iter().flat_map(|row| [0, 1, 2].map(|index| column(row, index)));
        let list = columns.collect::<Vec<_>>().concat();
        self.set(&[(Key::List(read), &list)]).await?;
        Ok(list)
    }

    /// The values of objects, from Redis or else from PostgreSQL.
    async fn fetch(&self, sql: &Client, keys: &[Key]) -> Result<Vec<Vec<u8>>, Failure> {
        let mut values = self.get(keys).await?;
        let missing = keys.iter().zip(&values).filter(|(_, value)| value.is_none());
        let missing: Vec<Key> = missing.map(|(key, _)| *key).collect();
        if !missing.is_empty() {
            let filled = self.load(sql, &missing).await?;
            self.set(
                &missing.into_iter().zip(filled.iter().map(Vec::as_slice)).collect::<Vec<_>>(),
            )
            .await?;
            let holes = values.iter_mut().filter(|value| value.is_none());
            holes.zip(filled).for_each(|(hole, value)| *hole = Some(value));
        }
        Ok(values.into_iter().flatten().collect())
    }

    async fn load(&self, sql: &Client, keys: &[Key]) -> Result<Vec<Vec<u8>>, Failure> {
        let (mut threads, mut names, mut comments, mut page) = (vec![], vec![], vec![], None);
        for key in keys {
            match *key {
                Key::Votes(id) | Key::Thread(id) => threads.push(id),
                Key::Name(id) => names.push(id),
                Key::Comment { thread, id } => {
                    comments.push(id);
                    page = Some(thread);
                }
                Key::List(_) => unreachable!("a list is not an object"),
            }
        }
        let select = async |statement, ids: Vec<i64>, thread: Option<i64>| match thread {
            _ if ids.is_empty() => Ok(Vec::new()),
            Some(thread) => sql.query(statement, &[&ids, &thread]).await,
            None => sql.query(statement, &[&ids]).await,
        };
        let (threads, names, comments) = try_join3(
            select(&self.threads, threads, None),
            select(&self.names, names, None),
            select(&self.comments, comments, page),
        )
        .await?;
        let find = |rows: &[Row], id: i64, index| {
            let row = rows.iter().find(|row| column(row, 0) == id.to_be_bytes());
            row.map_or(Vec::new(), |row| column(row, index).to_vec())
        };
        let value = |key: &Key| match *key {
            Key::Thread(id) => [find(&threads, id, 2), find(&threads, id, 1)].concat(),
            Key::Votes(id) => find(&threads, id, 2),
            Key::Name(id) => find(&names, id, 1),
            Key::Comment { id, .. } => find(&comments, id, 1),
            Key::List(_) => unreachable!("a list is not an object"),
        };
        Ok(keys.iter().map(value).collect())
    }

    async fn get(&self, keys: &[Key]) -> RedisResult<Vec<Option<Vec<u8>>>> {
        let answers = send::<Vec<Option<Vec<u8>>>>(&self.commands("MGET", keys)).await?;
        let mut answers: Vec<_> = answers.into_iter().map(Vec::into_iter).collect();
        Ok(keys.iter().map(|key| answers[self.home(*key)].next().flatten()).collect())
    }

    /// For each Redis, a command with its share of the keys.
    fn commands(&self, verb: &str, keys: &[Key]) -> Vec<Addressed> {
        let command = |(index, server): (usize, &MultiplexedConnection)| {
            let mut command = redis::cmd(verb);
            let own = keys.iter().filter(|key| self.home(**key) == index);
            let count = own.map(|key| key.add_to(&mut command)).count();
            (count > 0).then(|| (server.clone(), command))
        };
        self.servers.iter().enumerate().map(command).collect()
    }

    /// Does not wait for the replies. Later commands on a connection still come after these.
    async fn set(&self, pairs: &[(Key, &[u8])]) -> RedisResult<()> {
        for (index, server) in self.servers.iter().enumerate() {
            let mut pipeline = redis::pipe();
            for (key, value) in pairs.iter().filter(|(key, _)| self.home(*key) == index) {
                let mut command = redis::cmd("SET");
                key.add_to(&mut command);
                command.arg(value);
                if matches!(
                    key,
                    Key::List(Read { query: Query::TopThreads | Query::FrontPage, .. })
                ) {
                    command.arg("PX").arg(TTL_MILLIS);
                }
                pipeline.add_command(command).ignore();
            }
            if !pipeline.is_empty() {
                let mut server = server.clone();
                tokio::spawn(async move { pipeline.exec_async(&mut server).await });
            }
        }
        Ok(())
    }
}
