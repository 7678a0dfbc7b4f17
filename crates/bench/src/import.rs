//! Creates the schema and loads the data, by `COPY` over many connections.
//!
//! The tables are cut into chunks that each follow from the seed alone, so threads and machines
//! share the work with no more agreement than which part is whose.

use std::io::IsTerminal;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::client::{PATIENCE, System, Target, allow_batches, connect};
use crate::data::Data;
use crate::job::{Query, schema};
use crate::machine::spawn_local_thread;
use crate::model::{MAX_GENERATORS, Model};

const MESSAGE_BYTES: usize = 128 << 10;

/// Each table, with how many ids make a chunk of some tens of thousands of rows.
const TABLES: [(Table, u64); 5] = [
    (Table::Users, 30_000),
    (Table::Threads, 5000),
    (Table::Comments, 2000),
    (Table::Follows, 5000),
    (Table::Votes, 1500),
];

const TUNED_COLUMNS: &str = "ALTER TABLE threads ADD votes bigint NOT NULL DEFAULT 0,
    ADD deleted boolean NOT NULL DEFAULT false, SET (fillfactor = 90)";
const TUNED_INDEXES: [&str; 4] = [
    "CREATE UNIQUE INDEX ON users (id) INCLUDE (name)",
    "CREATE INDEX ON threads (votes DESC, id) INCLUDE (title, created_at, author_id) WHERE NOT deleted",
    "CREATE INDEX ON threads (board_id, votes DESC, id) INCLUDE (title, created_at, author_id) WHERE NOT deleted",
    "CREATE INDEX ON threads (author_id, created_at, id) INCLUDE (title, votes) WHERE NOT deleted",
];
/// Finds the feeds that a new thread invalidates.
const LOOKASIDE_INDEX: &str = "CREATE INDEX ON follows (followee_id) INCLUDE (follower_id)";

/// One of several machines that share a job, counted from 1.
#[derive(Clone, Copy)]
pub struct Part {
    pub index: u64,
    pub of: u64,
}

impl Part {
    pub const WHOLE: Part = Part { index: 1, of: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let parse = |(index, of): (&str, &str)| Some((index.parse().ok()?, of.parse().ok()?));
        match text.split_once('/').and_then(parse) {
            Some((index, of)) if (1..=of).contains(&index) && of <= MAX_GENERATORS => {
                Ok(Part { index, of })
            }
            _ => Err("expected a part such as 1/4"),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Table {
    Users,
    Threads,
    Comments,
    Follows,
    Votes,
}

#[derive(Clone, Copy)]
pub struct Import {
    pub part: Part,
    pub connections: usize,
    /// Whether the caches are maintained during the load, instead of being built after it.
    pub caches_first: bool,
    /// Whether the cluster is left to make them by itself.
    pub is_automatic: bool,
}

#[derive(Clone, Copy, serde::Serialize)]
pub struct Imported {
    pub rows: u64,
    pub copy_seconds: f64,
    /// For caches or indexes.
    pub build_seconds: f64,
}

#[derive(Default)]
struct Progress {
    next_chunk: AtomicU64,
    rows: AtomicU64,
}

impl Import {
    pub async fn run(self, target: &Target, model: &Arc<Model>) -> Result<Imported> {
        let client = connect(&target.sql[0]).await.context("cannot connect")?;
        // No part knows when the others are done, so none could build the caches afterwards.
        let caches_first =
            target.system == System::Tributary && (self.caches_first || self.part.of > 1);
        if self.part.index == 1 {
            execute(&client, schema("CREATE TABLE"))
                .await
                .context("if the data is already loaded, pass --skip-load and its --seed")?;
            execute(&client, (target.system != System::Tributary).then_some(TUNED_COLUMNS)).await?;
            execute(&client, schema("CREATE CACHE").filter(|_| caches_first)).await?;
        } else {
            await_caches(&client).await?;
        }
        let started = Instant::now();
        let rows = self.copy(target, model).await?;
        let copy_seconds = started.elapsed().as_secs_f64();
        eprintln!("loaded {rows} rows in {copy_seconds:.1} s");
        if target.system != System::Tributary {
            execute(&client, TUNED_INDEXES).await?;
            if target.system == System::PostgresRedis {
                execute(&client, [LOOKASIDE_INDEX]).await?;
            }
            execute(&client, ["VACUUM (FREEZE, ANALYZE)", "CHECKPOINT"]).await?;
        } else if self.is_automatic {
            execute(&client, ["ANALYZE"]).await?;
        } else if !caches_first {
            execute(&client, schema("CREATE CACHE")).await?;
        }
        let build_seconds = started.elapsed().as_secs_f64() - copy_seconds;
        Ok(Imported { rows, copy_seconds, build_seconds })
    }

    async fn copy(self, target: &Target, model: &Arc<Model>) -> Result<u64> {
        let progress = Arc::new(Progress::default());
        let copiers = (0..self.connections).map(|index| {
            let (target, model, progress) = (target.clone(), model.clone(), progress.clone());
            spawn_local_thread(None, async move || {
                let client = connect(&target.sql[index % target.sql.len()]).await?;
                allow_batches(&client).await;
                let counter = target.system != System::Tributary;
                let copier = Copier { client, data: &model.data, counter, progress: &progress };
                let next = || progress.next_chunk.fetch_add(1, Relaxed) * self.part.of;
                while let Some((table, ids)) = chunk(&model.data, next() + self.part.index - 1) {
                    let copied = copier.copy(table, ids.clone()).await;
                    copied.with_context(|| format!("cannot load {table:?} {ids:?}"))?;
                }
                Ok(())
            })
        });
        tokio::select! {
            biased;
            copied = try_join_all(copiers) => drop(copied?),
            () = progress.show(model.data.estimated_rows() / self.part.of) => {}
        }
        Ok(progress.rows.load(Relaxed))
    }
}

impl Progress {
    async fn show(&self, total: u64) {
        let started = Instant::now();
        let (seconds, end) = if std::io::stderr().is_terminal() { (1, '\r') } else { (10, '\n') };
        loop {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            let rows = self.rows.load(Relaxed);
            let rate = rows as f64 / started.elapsed().as_secs_f64();
            eprint!("loading: {:2}%, {rate:.0} rows/s{end}", (rows * 100 / total).min(99));
        }
    }
}

async fn execute(client: &Client, statements: impl IntoIterator<Item = &str>) -> Result<()> {
    for statement in statements {
        let (started, head) = (Instant::now(), statement.lines().next().unwrap_or_default());
        client.batch_execute(statement).await.with_context(|| format!("{head} failed"))?;
        if started.elapsed() > Duration::from_secs(1) {
            eprintln!("{head} took {:.1} s", started.elapsed().as_secs_f64());
        }
    }
    Ok(())
}

async fn await_caches(client: &Client) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let messages = client.simple_query("SHOW CACHES").await?;
        let rows = messages.iter().filter(|message| matches!(message, SimpleQueryMessage::Row(_)));
        if rows.count() >= Query::ALL.len() {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "part 1 has not created the schema");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

fn chunk(data: &Data, mut index: u64) -> Option<(Table, Range<i64>)> {
    for (table, size) in TABLES {
        let ids =
            if matches!(table, Table::Users | Table::Follows) { data.users } else { data.threads };
        if index < ids.div_ceil(size) {
            return Some((
                table,
                (index * size + 1) as i64..ids.min((index + 1) * size) as i64 + 1,
            ));
        }
        index -= ids.div_ceil(size);
    }
    None
}

/// Rows in `COPY`'s text format.
#[derive(Default)]
struct Rows {
    bytes: Vec<u8>,
    count: u64,
}

impl Rows {
    fn text(&mut self, text: &str) -> &mut Rows {
        self.bytes.extend_from_slice(text.as_bytes());
        self.bytes.push(b'\t');
        self
    }

    fn number(&mut self, number: i64) -> &mut Rows {
        self.text(itoa::Buffer::new().format(number))
    }

    fn time(&mut self, micros: i64) -> &mut Rows {
        let time = jiff::Timestamp::from_microsecond(micros).expect("a time in this century");
        self.text(&time.to_string())
    }

    fn end(&mut self) {
        self.bytes.pop();
        self.bytes.push(b'\n');
        self.count += 1;
    }
}

struct Copier<'a> {
    client: Client,
    data: &'a Data,
    /// Whether `threads` has a vote counter.
    counter: bool,
    progress: &'a Progress,
}

impl Copier<'_> {
    async fn copy(&self, table: Table, ids: Range<i64>) -> Result<()> {
        let statement = match table {
            Table::Users => "COPY users FROM STDIN",
            Table::Threads => "COPY threads FROM STDIN",
            Table::Comments => "COPY comments FROM STDIN",
            Table::Follows => "COPY follows FROM STDIN",
            Table::Votes => "COPY votes FROM STDIN",
        };
        let mut sink = std::pin::pin!(self.client.copy_in(statement).await?);
        let mut rows = Rows::default();
        for id in ids.clone() {
            self.add(table, id, &mut rows);
            if rows.bytes.len() >= MESSAGE_BYTES || id + 1 == ids.end {
                let bytes = Bytes::from(std::mem::take(&mut rows.bytes));
                for message in bytes.chunks(2 * MESSAGE_BYTES) {
                    sink.send(bytes.slice_ref(message)).await?;
                }
            }
        }
        let copied = sink.finish().await?;
        ensure!(copied == rows.count, "{} rows were sent, but {copied} were copied", rows.count);
        self.progress.rows.fetch_add(copied, Relaxed);
        Ok(())
    }

    /// Adds the rows whose first key column is `id`.
    fn add(&self, table: Table, id: i64, rows: &mut Rows) {
        let data = self.data;
        match table {
            Table::Users => rows.number(id).text(data.name(id, 0)).end(),
            Table::Threads => {
                rows.number(id).number(data.board(id).into()).number(data.author(id));
                rows.text(data.title(id, 0)).text(data.body(id)).time(data.posted_at(id));
                if self.counter {
                    rows.number(data.votes(id)).text("f");
                }
                rows.end();
            }
            Table::Comments => (1..=data.comments(id)).for_each(|comment| {
                rows.number(id).number(comment).number(data.commenter(id, comment));
                rows.text(data.comment(id, comment, 0)).time(data.commented_at(id, comment)).end();
            }),
            Table::Follows => {
                data.followees(id)
                    .into_iter()
                    .for_each(|other| rows.number(id).number(other).end());
            }
            Table::Votes => {
                let votes = data.votes(id);
                (0..votes).for_each(|i| rows.number(id).number(data.voter(id, i, votes)).end());
            }
        }
    }
}
