//! Copying one table, while the stream goes on.
//!
//! The table is published, and read from a snapshot. Meanwhile its changes are set aside. Once the
//! stream has passed the snapshot, those that the snapshot did not show are applied, and the table
//! is at the same commit as all the others.
//!
//! Invariant: each commit is in the snapshot or in the backlog. For that, the snapshot is taken only
//! when every transaction has ended that could have written to the table before it was published.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_schema::{Attribute, Catalog, Followed, Relation, Table, TableId};
use tributary_shard::{OnDuplicate, Op, Verb, WriteError};
use tributary_upstream::{Change, Connection, Snapshot, copied_fields, identifier};
use tributary_value::{Row, SqlError, SqlResult, Value, row};

use super::Task;
use super::rows::Misfit;
use super::start::WRITE_PATIENCE;
use crate::holding::{Decoder, Holding};
use crate::messages::Progress;
use crate::survey::Surveyor;
use crate::{Node, slot_name, upstream_of};

/// Changes wait in memory while their table is copied. Past this, the copy is given up.
const BACKLOG_BYTES: usize = 512 << 20;
/// Enough to spread a write's fixed cost, and few enough not to hold up a shard.
const BATCH_ROWS: usize = 1024;
/// The same for wide rows.
const BATCH_BYTES: usize = 1 << 20;
/// Enough to keep reading while earlier batches are being replicated.
const BATCHES_IN_FLIGHT: usize = 8;
/// Most transactions that a copy has to wait for end this soon. The pause doubles.
const POLL: Duration = Duration::from_millis(10);
/// For one that stays open, each look is a query that PostgreSQL has to answer.
const LONGEST_POLL: Duration = Duration::from_millis(250);
/// PostgreSQL ends the session of a copy that has stalled for this long, and so frees its locks. It
/// is longer than a batch may wait for the shards.
const STALL: &str = "60s";

/// A copy that has not yet caught up with the stream.
pub struct Copy {
    /// From before it began. What this shows, the copy's own snapshot will too.
    earlier: Snapshot,
    backlog: Vec<(u32, Change)>,
    backlog_bytes: usize,
    pub loaded: Option<Loaded>,
    _task: Task,
}

/// All the rows of a snapshot are in the shards, and visible.
pub struct Loaded {
    pub snapshot: Snapshot,
    /// A cut that is asked for after this shows all that the snapshot does.
    pub at: Instant,
    pub membership: u32,
}

pub type CopyResult = (TableId, Result<Loaded, Misfit>);

impl From<SqlError> for Misfit {
    fn from(error: SqlError) -> Misfit {
        Misfit::Lost(error.message)
    }
}

impl Copy {
    pub fn start(
        node: &Arc<Node>,
        catalog: Arc<Catalog>,
        followed: Followed,
        earlier: Snapshot,
        done: mpsc::UnboundedSender<CopyResult>,
    ) -> Copy {
        let table = catalog.tables[&followed.id].clone();
        let loader = Loader { node: node.clone(), catalog, table, followed };
        loader.show(Progress::Waiting);
        let task = node.host.spawn(async move {
            _ = done.send((loader.table.id, loader.run().await));
        });
        Copy { earlier, backlog: Vec::new(), backlog_bytes: 0, loaded: None, _task: Task(task) }
    }

    pub fn has(&self, xid: u32) -> bool {
        self.earlier.shows(xid) || self.loaded.as_ref().is_some_and(|it| it.snapshot.shows(xid))
    }

    pub fn set_aside(&mut self, xid: u32, change: Change) -> Result<(), Misfit> {
        if !self.has(xid) {
            self.backlog_bytes += change.bytes();
            self.backlog.push((xid, change));
        }
        if self.backlog_bytes > BACKLOG_BYTES {
            return Err(Misfit::Lost("it changes too much while it is being copied".into()));
        }
        Ok(())
    }

    /// The changes that the snapshot lacks, in order.
    pub fn lacking(&self) -> impl Iterator<Item = &Change> {
        self.backlog.iter().filter(|(xid, _)| !self.has(*xid)).map(|(_, change)| change)
    }
}

struct Loader {
    node: Arc<Node>,
    catalog: Arc<Catalog>,
    table: Arc<Table>,
    followed: Followed,
}

impl Loader {
    fn show(&self, progress: Progress) {
        self.node.desk.report.lock().copies.insert(self.table.name.clone(), progress);
    }

    async fn run(&self) -> Result<Loaded, Misfit> {
        let slot = slot_name(self.node.cluster.id());
        let name = format!("public.{}", identifier(&self.table.name));
        let mut surveyor = Surveyor::new(self.connect(&slot).await?, &slot).await?;
        let mut published = self.look(&mut surveyor).await?.0;
        if published.is_none() {
            // The lock keeps the key there until the table is published.
            let lock = format!("BEGIN; LOCK ONLY {name} IN SHARE UPDATE EXCLUSIVE MODE");
            surveyor.connection.query(&lock).await?;
            if self.look(&mut surveyor).await?.0.is_none() {
                let publish = format!("ALTER PUBLICATION {slot} ADD TABLE ONLY {name}");
                surveyor.connection.query(&publish).await?;
            }
            published = self.look(&mut surveyor).await?.0;
            surveyor.connection.query("COMMIT").await?;
        }
        outlast_transactions(&mut surveyor.connection).await?;
        if forgets_new_members(surveyor.connection.version().await?) {
            self.remind_sender(&mut surveyor.connection, &slot, &name).await?;
        }
        // A rewrite would hide the rows from an older snapshot, so the lock comes first.
        let begin = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK ONLY {name} IN ACCESS SHARE MODE"
        );
        surveyor.connection.query(&begin).await?;
        let (membership, snapshot) = self.look(&mut surveyor).await?;
        let membership = membership.filter(|_| membership == published).ok_or_else(changed)?;
        self.load(&mut surveyor.connection, &name).await?;
        // The stream carries this commit. So a history that lacks the snapshot will be found out.
        surveyor.connection.query("SELECT pg_logical_emit_message(true, 'tributary', '')").await?;
        Ok(Loaded { snapshot, at: Instant::now(), membership })
    }

    async fn connect(&self, slot: &str) -> SqlResult<Connection> {
        let upstream = upstream_of(&self.catalog)?;
        let mut connection = Connection::open(&upstream.server).await?;
        let settings = format!(
            "SET application_name = '{}'; SET tcp_user_timeout = '{STALL}';
             SET idle_in_transaction_session_timeout = '{STALL}'",
            session_name(slot, upstream.term)
        );
        connection.query(&settings).await?;
        if connection.incarnation().await? != upstream.incarnation() {
            return Err(SqlError::refused("the address no longer leads to the same server"));
        }
        Ok(connection)
    }

    /// For when the transactions that could mislead the WAL sender have ended. It forgets what it
    /// knows of a table when that joins any publication. It may have skipped the changes of whatever
    /// committed before that, so the snapshot has to show those.
    async fn remind_sender(
        &self,
        connection: &mut Connection,
        slot: &str,
        table: &str,
    ) -> SqlResult<()> {
        let name = format!("{slot}_{}", self.table.id.0);
        let sql =
            format!("CREATE PUBLICATION {name} FOR TABLE ONLY {table}; DROP PUBLICATION {name}");
        connection.query(&sql).await?;
        outlast_transactions(connection).await
    }

    /// Fails unless the table is still as the catalog has it. Returns its membership of the publication.
    async fn look(&self, surveyor: &mut Surveyor) -> Result<(Option<u32>, Snapshot), Misfit> {
        let (probe, mut survey) = surveyor.survey(&[self.table.name.clone()].into()).await?;
        let found = survey.relations.remove(&self.table.name).ok_or_else(changed)?;
        let mut expected =
            Relation { membership: found.membership, ..self.followed.relation.clone() };
        expected.attributes.iter_mut().for_each(|attribute| attribute.is_irregular = false);
        if found != expected {
            return Err(changed());
        }
        Ok((found.membership, probe.snapshot))
    }

    async fn load(&self, connection: &mut Connection, name: &str) -> Result<(), Misfit> {
        let Relation { oid, attributes, .. } = &self.followed.relation;
        let estimate =
            format!("SELECT greatest(reltuples, 0)::int8 FROM pg_class WHERE oid = {oid}");
        let estimate = connection.query_one::<1>(&estimate).await?[0].parse().unwrap_or(0);
        let is_held = |attribute: &&Attribute| Holding::of(attribute) != Holding::Nothing;
        let columns = attributes.iter().filter(is_held).map(|it| identifier(&it.name));
        let columns = columns.collect::<Vec<_>>().join(", ");
        // Planning a query would run the owner's functions that are in the table's indexes.
        connection.start_copy(&format!("COPY {name} ({columns}) TO STDOUT")).await?;

        let decoder = |it| is_held(&it).then(|| (it.number, Decoder::new(it)));
        let decoders: Vec<_> = attributes.iter().map(decoder).collect();
        let (mut batches, mut writes) =
            (BTreeMap::<_, (Vec<Op>, usize)>::new(), FuturesUnordered::new());
        let mut rows = 0;
        while let Some(line) = connection.next_line().await? {
            let insert =
                Verb::Insert { row: decode(&line, &decoders)?, on_duplicate: OnDuplicate::Fail };
            let op = Op { loading: true, ..Op::new(&self.table, insert) };
            let shard =
                self.node.cluster.membership().shard_of(op.shard_hash(&self.table).unwrap_or(0));
            let (ops, bytes) = batches.entry(shard).or_default();
            ops.push(op);
            *bytes += line.len();
            if ops.len() >= BATCH_ROWS || *bytes >= BATCH_BYTES {
                writes.push(self.spawn_write(batches.remove(&shard).unwrap_or_default().0));
            }
            if writes.len() >= BATCHES_IN_FLIGHT {
                writes.next().await.flatten().transpose()?;
            }
            if rows % BATCH_ROWS as u64 == 0 {
                self.show(Progress::Copying { rows, estimate });
                tokio::task::yield_now().await;
            }
            rows += 1;
        }
        // The app's migrations need not wait for the shards.
        connection.query("COMMIT").await?;
        writes.extend(batches.into_values().map(|(ops, _)| self.spawn_write(ops)));
        while let Some(written) = writes.next().await {
            written.transpose()?;
        }
        Ok(())
    }

    fn spawn_write(&self, ops: Vec<Op>) -> impl Future<Output = Option<SqlResult<()>>> + use<> {
        let (node, catalog) = (self.node.clone(), self.catalog.clone());
        self.node.host.run(async move { write_visibly(&node, &catalog, ops).await })
    }
}

fn changed() -> Misfit {
    Misfit::Lost("its definition changed while it was being copied".into())
}

/// Tells the connections of one follower's copies from an earlier one's.
pub fn session_name(slot: &str, term: u64) -> String {
    format!("{slot} {term:x}")
}

/// Before the releases of May 2025, a transaction that was open while a table was published could
/// leave the WAL sender thinking that it is not, after which it sent none of the table's changes.
fn forgets_new_members(version: u32) -> bool {
    let fixes = [130_021, 140_018, 150_013, 160_009, 170_005];
    fixes.iter().any(|fix| version / 10_000 == fix / 10_000 && version < *fix)
}

/// The line has no field for a column that has no decoder.
fn decode(line: &[u8], decoders: &[Option<(i16, Decoder)>]) -> Result<Row, Misfit> {
    // The shards would refuse it, but only once each had been sent it and had logged it.
    let too_large = |_| Misfit::Lost(format!("a row is over {} MiB", row::MAX_BYTES >> 20));
    // Text is at most about four times what it stands for, and decoding makes copies of it.
    row::check_length(line.len() / 4).map_err(too_large)?;
    let mut fields = copied_fields(line);
    let value = |decoder: &Option<(i16, Decoder)>| {
        let Some((number, decoder)) = decoder else { return Ok(Value::Null) };
        let Some(text) = fields.next().flatten() else { return Ok(Value::Null) };
        decoder.read(&text).ok_or_else(|| Misfit::of(decoder, *number))
    };
    let row: Row = decoders.iter().map(value).collect::<Result<_, _>>()?;
    row::check_size(&row).map_err(too_large)?;
    Ok(row)
}

/// Waits for the transactions of this database that have written anything so far.
pub async fn outlast_transactions(connection: &mut Connection) -> SqlResult<()> {
    let running = "SELECT backend_xid::text FROM pg_stat_activity
            WHERE datname = current_database() AND backend_xid IS NOT NULL
        UNION ALL SELECT transaction::text FROM pg_prepared_xacts WHERE database = current_database()";
    let (mut older, mut pause) = (connection.query(running).await?, POLL);
    while !older.is_empty() {
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_POLL);
        let now = connection.query(running).await?;
        older.retain(|xid| now.contains(xid));
    }
    Ok(())
}

/// For a table that no cache reads yet. A write whose outcome is unknown fails the copy, since it
/// could be applied after a later one.
pub async fn write_visibly(node: &Node, catalog: &Catalog, ops: Vec<Op>) -> SqlResult<()> {
    let deadline = Instant::now() + WRITE_PATIENCE;
    loop {
        let written = node.shards.write(catalog, ops.clone(), deadline).await;
        match (written.result, written.commit) {
            (Err(WriteError::Refused(_)), _) if Instant::now() < deadline => {
                sleep(LONGEST_POLL).await
            }
            (Err(error), _) => return Err(error.into()),
            (Ok(_), None) => return Ok(()),
            (Ok(_), Some(commit)) => {
                node.shards.visible(commit).await;
                return Ok(());
            }
        }
    }
}
