//! Watching small tables that have no key, and so cannot be published.
//!
//! Each cut also reads all their rows, in its own snapshot. A result is kept only if its fill read the same
//! rows, and ends at the first cut that reads others, or could not read them.
//!
//! Invariant: they are read only by `COPY`, which plans nothing and so runs no code of a user's. No lock
//! is waited for longer than a millisecond, or held beyond the one message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tributary_schema::{Watching, Watchlist};
use tributary_upstream::{Connection, Message};
use tributary_value::{SqlError, SqlResult};
use xxhash_rust::xxh3::Xxh3;

/// Some hundreds of rows.
pub const MAX_GLIMPSED_BYTES: u64 = 32 << 10;
/// Of all together, smallest first. Each counts as a kilobyte more, for what even an empty one costs.
const TOTAL_BYTES: u64 = 96 << 10;
/// How often they are measured, and how long none is read after a failure.
const PERIOD: Duration = Duration::from_secs(1);
const IMPATIENCE: &str = "SET LOCAL lock_timeout = 1";

/// A digest of the rows of each that could be read, by oid.
pub type Contents = Arc<BTreeMap<u32, u64>>;

#[derive(Default)]
pub struct Glimpses(Mutex<State>);

#[derive(Default)]
struct State {
    /// With their names in SQL.
    tables: BTreeMap<u32, String>,
    /// Those that were small enough, and when that was.
    chosen: Option<(Instant, BTreeMap<u32, String>)>,
    contents: Contents,
    /// Since the news was last taken.
    changed: BTreeSet<u32>,
}

/// Its replies are the same in any session.
pub fn glimpse(table: &str) -> String {
    format!("COPY {table} TO STDOUT (FORMAT binary)")
}

/// Of the replies to a [`glimpse`].
pub fn digest(replies: &[Message]) -> u64 {
    let mut hash = Xxh3::new();
    replies.iter().filter(|it| it.tag == b'd').for_each(|it| hash.update(&it.body));
    hash.digest()
}

/// A `FROM` that has the `oid` and the `bytes` of each.
fn sizes(tables: &BTreeMap<u32, String>) -> String {
    format!(
        "FROM (SELECT oid, pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) AS bytes
         FROM pg_class WHERE oid = ANY (ARRAY{:?}::oid[])) sizes",
        Vec::from_iter(tables.keys())
    )
}

impl Glimpses {
    pub fn watch(&self, list: &Watchlist) {
        let name = |state: &Watching| {
            if let Watching::Glimpsed(it) = state { Some(it.clone()) } else { None }
        };
        let tables = list.relations.iter().filter_map(|(oid, it)| Some((*oid, name(&it.state)?)));
        let mut state = self.0.lock();
        (state.tables, state.chosen) = (tables.collect(), None);
    }

    /// The contents at the last cut, and the tables that any cut has found changed since this was last called.
    pub fn take_news(&self) -> (Contents, BTreeSet<u32>) {
        let mut state = self.0.lock();
        (state.contents.clone(), std::mem::take(&mut state.changed))
    }

    /// Runs the statements of a cut. Returns the fields of all their rows, with nulls as empty strings.
    pub async fn cut<const N: usize>(
        &self,
        connection: &mut Connection,
        sql: &str,
    ) -> SqlResult<[String; N]> {
        let chosen = self.choose(connection).await;
        let mut replies = None;
        if !chosen.is_empty() {
            // The division fails if they have grown far beyond what was measured.
            let all = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}; {IMPATIENCE};
                 SELECT {} HAVING 1 / (sum(bytes) <= {})::int = 0; {}; COMMIT",
                sizes(&chosen),
                2 * TOTAL_BYTES,
                Vec::from_iter(chosen.values().map(|name| glimpse(name))).join(";")
            );
            replies = connection.replies(&all, b"Ddc").await.ok();
            if replies.is_none() {
                self.0.lock().chosen = Some((Instant::now(), BTreeMap::new()));
                connection.query("ROLLBACK").await?;
            }
        }
        let copies = replies.iter().flat_map(|all| all.split(|it| it.tag == b'c'));
        self.note(chosen.into_keys().zip(copies.map(digest)).collect());
        let replies = match replies {
            Some(replies) => replies,
            None => connection.replies(sql, b"D").await?,
        };
        let rows = replies.iter().filter(|it| it.tag == b'D').map(Message::row);
        let fields = rows.collect::<SqlResult<Vec<_>>>()?.into_iter().flatten();
        let fields = Vec::from_iter(fields.map(Option::unwrap_or_default));
        fields
            .try_into()
            .map_err(|_| SqlError::internal("a cut has other columns than were asked for"))
    }

    async fn choose(&self, connection: &mut Connection) -> BTreeMap<u32, String> {
        let mut tables = match &*self.0.lock() {
            State { chosen: Some((at, chosen)), .. } if at.elapsed() < PERIOD => {
                return chosen.clone();
            }
            state => state.tables.clone(),
        };
        if !tables.is_empty() {
            let small = format!(
                "{IMPATIENCE}; SELECT oid FROM (SELECT oid, sum(bytes + 1024) OVER (ORDER BY bytes, oid) AS total
                 {} WHERE bytes <= {MAX_GLIMPSED_BYTES}) ranked WHERE total <= {TOTAL_BYTES}",
                sizes(&tables)
            );
            // If the connection is at fault, the cut will say so.
            let small = connection.query(&small).await.unwrap_or_default();
            tables.retain(|oid, _| small.contains(&vec![Some(oid.to_string())]));
        }
        self.0.lock().chosen = Some((Instant::now(), tables.clone()));
        tables
    }

    fn note(&self, found: BTreeMap<u32, u64>) {
        let State { contents, changed, .. } = &mut *self.0.lock();
        let all = contents.keys().chain(found.keys());
        changed.extend(all.filter(|oid| contents.get(oid) != found.get(oid)));
        *contents = Arc::new(found);
    }
}
