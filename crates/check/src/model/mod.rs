//! The data that clients write, designed so that a read can be judged exactly.
//!
//! A forum's rows are divided into *worlds*, each with one writer, so a world's states form one
//! sequence of *versions*. Worlds share tables, shards and cached keys, but no join crosses them.
//! Every query's answer is therefore a merge of the worlds' own answers, and can be taken apart
//! again. Counters and a bank add rows that many clients fight over.

pub mod archive;
pub mod kin;
mod query;
pub mod traps;

use std::collections::BTreeMap;

pub use query::{Query, Shape};
use serde::{Deserialize, Serialize};

/// A result row. Text is recorded as its length, and `NULL` as [`NULL`].
pub type Row = Vec<i64>;
pub const NULL: i64 = i64::MIN;

pub const WORLDS: usize = 8;
/// Users and threads with ids below this are there from the start, and are never deleted.
pub const FOUNDERS: i64 = 2 * WORLDS as i64;
/// How many boards, commented threads and followers there are. All worlds share them.
pub const TOPICS: i64 = 3;
/// A counter that is the sum of two rows. An increment reads both and overwrites one, so that it
/// is lost unless transactions are isolated.
pub const SPLIT_COUNTER: i64 = -1;
/// A counter that every row of a large table holds, when the cluster follows a PostgreSQL.
pub const BULK_COUNTER: i64 = -2;
/// A second split counter there, which is only read `FOR UPDATE`, at `READ COMMITTED`.
pub const LOCKED_COUNTER: i64 = -7;
/// The counters that only isolation keeps right. They are read only by those who write them.
pub const ISOLATED_COUNTERS: [i64; 5] = [
    SPLIT_COUNTER,
    LOCKED_COUNTER,
    archive::MUTEX_COUNTER,
    archive::PHANTOM_COUNTER,
    archive::REWRITE_COUNTER,
];
pub const LOCKED_HALVES: &str = "SELECT n FROM locked_halves ORDER BY id";
/// Its rows, in the form that a cache serves.
pub const CACHED_HALVES: &str = "SELECT n FROM halves ORDER BY id";
pub const ACCOUNTS: i64 = 64;
pub const OPENING_BALANCE: i64 = 1000;
/// Large rows that never change, and together overflow a small cache.
pub const PAGES: i64 = 1000;
pub const PAGE_BYTES: i64 = 8000;
/// The users whom every inbox follows, so that one post changes them all.
pub const CELEBRITIES: [i64; 2] = [0, 3];
/// More than a node brings up to date at once, so that it has to put some off.
pub const INBOXES_PER_NODE: i64 = 40;
pub const MOST_INBOXES: i64 = 64 * INBOXES_PER_NODE;

pub fn world_of(id: i64) -> usize {
    id.rem_euclid(WORLDS as i64) as usize
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Users,
    Threads,
    Comments,
    Votes,
    Follows,
}

impl Table {
    pub const ALL: [Table; 5] =
        [Self::Users, Self::Threads, Self::Comments, Self::Votes, Self::Follows];

    /// The table's name, and its names for a record's `parent` and `link`.
    pub fn names(self) -> [&'static str; 3] {
        match self {
            Self::Users => ["forum_users", "team", "name"],
            Self::Threads => ["forum_threads", "board_id", "author_id"],
            Self::Comments => ["forum_comments", "thread_id", "author_id"],
            Self::Votes => ["forum_votes", "thread_id", "weight"],
            Self::Follows => ["forum_follows", "follower_id", "followee_id"],
        }
    }

    /// Whether the primary key is `(parent, id)`, and not `id` alone.
    pub fn is_keyed_by_parent(self) -> bool {
        !matches!(self, Self::Users | Self::Threads)
    }
}

/// A row of any forum table. Ids are never used again; `stamp` names the last write to the row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub table: Table,
    pub id: i64,
    pub parent: i64,
    pub link: i64,
    pub stamp: i64,
}

impl Record {
    pub fn row(&self) -> Row {
        vec![self.id, self.parent, self.link, self.stamp]
    }
}

/// One statement. Running it again changes nothing, and the reply shows that it had run: so a
/// writer can settle an unknown outcome by repeating the write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    Insert(Record),
    /// Applies only while the row's stamp is `was`.
    Update {
        to: Record,
        was: i64,
    },
    Delete(Record),
}

impl Edit {
    pub fn record(&self) -> Record {
        let (Self::Insert(record) | Self::Update { to: record, .. } | Self::Delete(record)) = self;
        *record
    }

    pub fn statement(&self) -> (String, Vec<i64>) {
        let record = self.record();
        let [table, parent, link] = record.table.names();
        let mut values = record.row();
        let sql = match *self {
            Self::Insert(_) => format!("INSERT INTO {table} VALUES ($1, $2, $3, $4)"),
            Self::Update { was, .. } => {
                values.push(was);
                let (set, and) = match record.table.is_keyed_by_parent() {
                    true => (String::new(), format!(" AND {parent} = $2")),
                    false => (format!("{parent} = $2, "), String::new()),
                };
                format!(
                    "UPDATE {table} SET {set}{link} = $3, stamp = $4 \
                     WHERE id = $1{and} AND stamp = $5"
                )
            }
            Self::Delete(_) => {
                values.truncate(2);
                format!("DELETE FROM {table} WHERE id = $1 AND {parent} = $2")
            }
        };
        (sql, values)
    }
}

/// One version of one world.
pub struct World {
    tables: [BTreeMap<i64, Record>; Table::ALL.len()],
}

impl World {
    pub fn new(index: usize) -> Self {
        let mut world = Self { tables: Default::default() };
        for id in (0..FOUNDERS).filter(|&id| world_of(id) == index) {
            for table in [Table::Users, Table::Threads] {
                let record = Record { table, id, parent: id % TOPICS, link: id, stamp: 0 };
                world.apply(&[Edit::Insert(record)]);
            }
        }
        world
    }

    pub fn apply(&mut self, edits: &[Edit]) {
        for edit in edits {
            let record = edit.record();
            let table = &mut self.tables[record.table as usize];
            match edit {
                Edit::Insert(_) | Edit::Update { .. } => table.insert(record.id, record),
                Edit::Delete(_) => table.remove(&record.id),
            };
        }
    }

    /// In the order of their ids.
    pub fn records(&self, table: Table) -> impl Iterator<Item = &Record> {
        self.tables[table as usize].values()
    }

    fn name_of(&self, user: i64) -> i64 {
        self.tables[Table::Users as usize].get(&user).map_or(NULL, |user| user.link)
    }

    fn votes_on(&self, thread: i64) -> impl Iterator<Item = &Record> {
        self.records(Table::Votes).filter(move |vote| vote.parent == thread)
    }
}

fn series(count: i64) -> String {
    format!("FROM generate_series(0, {}) AS s (i)", count - 1)
}

/// The statements that make the tables and their first rows.
pub fn schema() -> Vec<String> {
    let mut statements = Vec::new();
    for table in Table::ALL {
        let [name, parent, link] = table.names();
        let key = if table.is_keyed_by_parent() { format!("{parent}, id") } else { "id".into() };
        statements.push(format!(
            "CREATE TABLE {name} (id bigint, {parent} bigint NOT NULL, {link} bigint NOT NULL, \
             stamp bigint NOT NULL, PRIMARY KEY ({key}))"
        ));
    }
    statements.extend([
        "CREATE TABLE counters (id bigint PRIMARY KEY, n bigint NOT NULL)".into(),
        "CREATE TABLE halves (id bigint PRIMARY KEY, n bigint NOT NULL)".into(),
        "INSERT INTO halves VALUES (0, 0), (1, 0)".into(),
        format!("CREATE CACHE halves_cache AS {CACHED_HALVES}"),
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, moves bigint)".into(),
        "CREATE TABLE transfers (id bigint PRIMARY KEY)".into(),
        "CREATE TABLE pages (id bigint PRIMARY KEY, body text NOT NULL)".into(),
        "CREATE TABLE handles (id bigint PRIMARY KEY, claim bigint NOT NULL, \
         handle bigint NOT NULL UNIQUE, serial bigserial)"
            .into(),
        "CREATE TABLE parcels (id bigint PRIMARY KEY, batch bigint NOT NULL, filling text)".into(),
        "CREATE TABLE fans (fan_id bigint, idol_id bigint, PRIMARY KEY (fan_id, idol_id))".into(),
        format!("INSERT INTO forum_users SELECT i, i % {TOPICS}, i, 0 {}", series(FOUNDERS)),
        format!("INSERT INTO forum_threads SELECT i, i % {TOPICS}, i, 0 {}", series(FOUNDERS)),
        format!("INSERT INTO accounts SELECT i, {OPENING_BALANCE}, 0 {}", series(ACCOUNTS)),
        // Comments of no world, which give a backfill something to do.
        format!("INSERT INTO forum_comments SELECT -1 - i, -1 - i % 50, -1, 0 {}", series(3000)),
    ]);
    statements.extend(
        CELEBRITIES
            .map(|idol| format!("INSERT INTO fans SELECT i, {idol} {}", series(MOST_INBOXES))),
    );
    statements.extend((0..PAGES).step_by(100).map(|first| {
        format!("INSERT INTO pages SELECT {first} + i, repeat('x', {PAGE_BYTES}) {}", series(100))
    }));
    statements
}
