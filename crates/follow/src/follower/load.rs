//! Writing to a table that is being copied, and that no cache reads yet.
//!
//! Invariant: a write whose outcome is unknown fails the copy, since it could be applied after a later one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use tributary_epoch::ShardId;
use tributary_schema::Table;
use tributary_shard::{OnDuplicate, Op, Verb, WriteError};
use tributary_value::{Row, SqlError, SqlResult};

use super::rows::Misfit;
use super::start::WRITE_PATIENCE;
use crate::Node;

/// Enough to spread a write's fixed cost, and few enough not to hold up a shard.
pub const BATCH_ROWS: usize = 1024;
/// The same for wide rows.
const BATCH_BYTES: usize = 1 << 20;
/// Enough to keep reading while earlier batches are being replicated.
const BATCHES_IN_FLIGHT: usize = 8;
/// Before a write that changed nothing is tried again.
const REFUSAL_PAUSE: Duration = Duration::from_millis(100);

/// The rows that have been read, on their way to the shards.
pub struct Load {
    node: Arc<Node>,
    batches: BTreeMap<ShardId, (Vec<Op>, usize)>,
    writes: FuturesUnordered<BoxFuture<'static, Option<SqlResult<()>>>>,
}

impl Load {
    pub fn new(node: Arc<Node>) -> Load {
        Load { node, batches: BTreeMap::new(), writes: FuturesUnordered::new() }
    }

    /// If the row has been read before, either version will do for the replay to start from.
    pub fn add(&mut self, table: &Table, row: Row, bytes: usize) {
        let insert = Verb::Insert { row, on_duplicate: OnDuplicate::Nothing };
        let op = Op { loading: true, ..Op::new(table, insert) };
        let shard = self.node.cluster.membership().shard_of(op.shard_hash(table).unwrap_or(0));
        let (ops, size) = self.batches.entry(shard).or_default();
        ops.push(op);
        *size += bytes;
        if ops.len() >= BATCH_ROWS || *size >= BATCH_BYTES {
            let (ops, _) = self.batches.remove(&shard).expect("it was just seen");
            self.send(ops);
        }
    }

    /// Waits until more may be added. It may be dropped at any point.
    pub async fn make_room(&mut self) -> Result<(), Misfit> {
        self.wait_for_all_but(BATCHES_IN_FLIGHT - 1).await
    }

    /// Returns once every row is visible.
    pub async fn finish(mut self) -> Result<(), Misfit> {
        std::mem::take(&mut self.batches).into_values().for_each(|(ops, _)| self.send(ops));
        self.wait_for_all_but(0).await
    }

    async fn wait_for_all_but(&mut self, count: usize) -> Result<(), Misfit> {
        while self.writes.len() > count {
            let stopped = || SqlError::refused("the node is stopping");
            self.writes.next().await.flatten().ok_or_else(stopped)??;
        }
        Ok(())
    }

    fn send(&mut self, ops: Vec<Op>) {
        let node = self.node.clone();
        self.writes
            .push(self.node.host.run(async move { write_visibly(&node, ops).await }).boxed());
    }
}

/// For ops on one table, which may have gained or lost columns since they were made. Its columns keep
/// their places, and a row that is too short reads as one that is older than the rest.
pub async fn write_visibly(node: &Node, mut ops: Vec<Op>) -> SqlResult<()> {
    let Some(id) = ops.first().map(|op| op.table) else { return Ok(()) };
    let deadline = Instant::now() + WRITE_PATIENCE;
    loop {
        let catalog = node.cluster.catalog();
        let table = catalog.tables.get(&id).ok_or_else(|| SqlError::refused("it was given up"))?;
        ops.iter_mut().for_each(|op| op.revision = op.revision.max(table.revision));
        let written = node.shards.write(&catalog, ops.clone(), deadline).await;
        match (written.result, written.commit) {
            (Err(WriteError::Stale | WriteError::Refused(_)), _) if Instant::now() < deadline => {
                sleep(REFUSAL_PAUSE).await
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
