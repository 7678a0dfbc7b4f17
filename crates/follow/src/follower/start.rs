//! Taking over the following: the term, the publication, the slot and the stream.
//!
//! Invariant: the stream resumes exactly where the shards' position says, or no copy is kept. The
//! slot is never confirmed beyond that position, so one that is beyond it is not the one we left.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_epoch::Epoch;
use tributary_schema::{Catalog, Table, Upsert};
use tributary_shard::{OnDuplicate, Op, Verb};
use tributary_upstream::{Connection, Lsn, Replication};
use tributary_value::{Expr, Row, SqlError, SqlResult, Value};

use super::rounds::Follower;
use super::stream::Stream;
use super::superseded;
use crate::survey::Surveyor;
use crate::{Node, catalog, slot_name, upstream_mut, upstream_of};

/// Several elections fit in it. Giving up means starting the stream again.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// These queries are trivial, so a PostgreSQL that takes this long is not answering.
const QUERY_PATIENCE: Duration = Duration::from_secs(10);
/// An earlier follower's connection lets go of the slot a moment after it is ended.
const SLOT_POLL: Duration = Duration::from_millis(20);

/// The row that says who follows, and how far the stream has been applied.
pub struct Bookmark {
    table: Arc<Table>,
    pub term: u64,
    pub lsn: Lsn,
}

impl Bookmark {
    fn row(&self, lsn: Lsn) -> Row {
        [0, self.term, lsn.0].map(|number| Value::Int(number as i64)).into()
    }

    /// Fails the write that it is part of, unless the row is as we left it.
    pub fn swap(&self, lsn: Lsn) -> Op {
        let (old, new) = (Some(self.row(self.lsn)), Some(self.row(lsn)));
        Op::new(&self.table, Verb::Swap { key: vec![Value::Int(0)], old, new })
    }

    /// Puts our term in the row, after which no earlier follower can write.
    async fn take(node: &Node, term: u64) -> SqlResult<(Bookmark, Epoch)> {
        let catalog = node.cluster.catalog();
        let table = catalog.tables[&upstream_of(&catalog)?.position].clone();
        let mut position = Bookmark { table, term, lsn: Lsn(0) };
        let set = vec![(1, Expr::Const(Value::Int(term as i64)))];
        let on_duplicate = OnDuplicate::Update(Box::new(Upsert { set, condition: None }));
        let insert = Verb::Insert { row: position.row(Lsn(0)), on_duplicate };
        let op = Op { returning: true, ..Op::new(&position.table, insert) };
        let (rows, epoch) = write_one(node, op).await?;
        let lsn = rows.first().and_then(|row| row.get(2)?.as_int());
        position.lsn = Lsn(lsn.ok_or_else(|| SqlError::internal("there is no position"))? as u64);
        Ok((position, epoch))
    }
}

async fn write_one(node: &Node, op: Op) -> SqlResult<(Vec<Row>, Epoch)> {
    let deadline = Instant::now() + WRITE_PATIENCE;
    let written = node.shards.write(&node.cluster.catalog(), vec![op], deadline).await;
    let rows = written.result?.pop().unwrap_or_default().rows;
    Ok((rows, node.shards.visible(written.commit.ok_or_else(superseded)?).await))
}

/// Bounds a query that should take no time, since a server that is cut off says nothing.
pub async fn promptly<T>(query: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
    let silent = |_| SqlError::refused("PostgreSQL does not answer");
    timeout(QUERY_PATIENCE, query).await.map_err(silent)?
}

pub async fn start(node: &Arc<Node>) -> SqlResult<Follower> {
    let (name, upstream) =
        (slot_name(node.cluster.id()), upstream_of(&node.cluster.catalog())?.clone());
    let mut connection = Connection::open(&upstream.server).await?;
    node.desk.report.lock().is_stranded = false;
    node.desk.report.lock().slot_bytes = promptly(slot_bytes(&mut connection, &name)).await?;
    let mut replication = Connection::open_for_replication(&upstream.server).await?;
    let [system, timeline, end, _] = promptly(replication.query_one("IDENTIFY_SYSTEM")).await?;

    let term = node.host.random() | 1;
    let claim = |catalog: &Catalog| {
        let mut next = catalog.clone();
        let current = upstream_mut(&mut next)?;
        (current.follower, current.term) = (Some(node.cluster.node_id().0), term);
        let is_same = (current.position, &current.server) == (upstream.position, &upstream.server);
        if is_same { Ok(next) } else { Err(superseded()) }
    };
    node.alter(claim).await?;
    let (mut position, mut epoch) = Bookmark::take(node, term).await?;

    let mut surveyor = promptly(Surveyor::new(connection, &name)).await?;
    let publication = promptly(publish(&mut surveyor, &name)).await?;
    let lineage = format!("{system}/{timeline}/{publication}");
    let confirmed = promptly(free_slot(&mut surveyor.connection, &name)).await?;
    let is_continuous = upstream_of(&node.cluster.catalog())?.lineage == lineage
        && confirmed.is_some_and(|confirmed| confirmed <= position.lsn)
        // An earlier follower may have gone on since the server told us where its log ends.
        && (position.lsn <= end.parse()?
            || position.lsn <= promptly(surveyor.probe(&Default::default())).await?.inserted);
    if !is_continuous {
        tracing::info!(slot = name, "making a new slot; all tables will be copied");
        // The lineage is blank until the position belongs to the new slot.
        let restart = async |lineage: &str| {
            let emptied = |catalog: &Catalog| {
                let mut next = catalog::emptied(catalog)?;
                let current = upstream_mut(&mut next)?;
                current.lineage = lineage.into();
                if current.term == term { Ok(next) } else { Err(superseded()) }
            };
            node.alter(emptied).await
        };
        restart("").await?;
        promptly(drop_slot(&mut surveyor.connection, &name)).await?;
        node.desk.report.lock().trouble = Some("the new slot waits for older transactions".into());
        let create = format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        let [_, start, _, _] = replication.query_one(&create).await?;
        epoch = write_one(node, position.swap(start.parse()?)).await?.1;
        position.lsn = start.parse()?;
        restart(&lineage).await?;
    }
    let replication = promptly(Replication::start(replication, &name, position.lsn)).await?;
    tracing::info!(slot = name, from = %position.lsn, "following PostgreSQL");
    node.desk.report.lock().trouble = None;
    let stream = Stream::start(&node.host, replication, position.lsn);
    Follower::new(node.clone(), surveyor, publication, stream, position, epoch)
}

/// Makes the publication, unless there is one that publishes every change. Returns its identity.
async fn publish(surveyor: &mut Surveyor, name: &str) -> SqlResult<String> {
    let is_whole = format!(
        "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication
         WHERE pubname = '{name}'"
    );
    if surveyor.connection.query_row(&is_whole).await? != Some(["t".into()]) {
        let create = format!("DROP PUBLICATION IF EXISTS {name}; CREATE PUBLICATION {name}");
        surveyor.connection.query(&create).await?;
    }
    Ok(surveyor.probe(&Default::default()).await?.publication)
}

pub async fn slot_bytes(connection: &mut Connection, name: &str) -> SqlResult<Option<u64>> {
    let sql = format!(
        "SELECT pg_current_wal_insert_lsn() - restart_lsn FROM pg_replication_slots
         WHERE slot_name = '{name}'"
    );
    Ok(connection.query_row(&sql).await?.and_then(|[bytes]| bytes.parse().ok()))
}

/// Ends any connection that is using the slot, such as that of a follower that is paused. Returns
/// how far the slot is confirmed, if it exists and can still be read.
async fn free_slot(connection: &mut Connection, name: &str) -> SqlResult<Option<Lsn>> {
    let sql = format!(
        "SELECT pg_terminate_backend(active_pid), CASE WHEN wal_status <> 'lost' THEN confirmed_flush_lsn END
         FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    loop {
        match connection.query_row(&sql).await? {
            Some([ended, _]) if !ended.is_empty() => sleep(SLOT_POLL).await,
            slot => return Ok(slot.and_then(|[_, confirmed]| confirmed.parse().ok())),
        }
    }
}

pub async fn drop_slot(connection: &mut Connection, name: &str) -> SqlResult<()> {
    free_slot(connection, name).await?;
    let sql = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    connection.query(&sql).await.map(drop)
}
