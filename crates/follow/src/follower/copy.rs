//! Copying one table, while the stream goes on.
//!
//! The table is published, and [read in pieces](super::pieces), each from a snapshot of its own.
//! Meanwhile its changes go to a [spool](super::spool). All that the *first* snapshot lacks are then
//! replayed, in order, and the table is at the same commit as all the others.
//!
//! A later piece may show some of those changes already, so the replay expects nothing of a row. Each
//! column still ends with the last value that was written to it. An update that finds no row does
//! nothing, which is right: the piece with that key lacked the row, so a later change deletes it.
//!
//! A table that cannot be kept up with is *detached*. It becomes a copy that has been read already, and all its further
//! changes go to the spool.
//!
//! Invariant: each commit is in the first snapshot or in the spool. For that, the snapshot is taken only
//! when every transaction has ended that could have written to the table before it was published.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tributary_schema::{Table, TableId};
use tributary_shard::{Op, Verb};
use tributary_upstream::Snapshot;

use super::Task;
use super::crews::Crews;
use super::load::write_visibly;
use super::pieces::{Loaded, Reader};
use super::rows::Misfit;
use super::spool::{Batch, Spool};
use crate::Node;

/// A detached table comes back once its changes have filled no batch in this time.
const CALM: Duration = Duration::from_millis(500);

/// A copy that has not yet caught up with the stream.
pub struct Copy {
    /// From before it began, unless it is detached. What this shows, the copy's own snapshots will too.
    earlier: Option<Snapshot>,
    has_begun: Arc<AtomicBool>,
    spool: Arc<Mutex<Spool>>,
    pub loaded: Option<Loaded>,
    _task: Task,
}

/// Every piece is in the shards, and visible, and so is most of the spool.
pub type CopyResult = (TableId, Result<Loaded, Misfit>);

impl Copy {
    pub fn start(
        node: &Arc<Node>,
        reader: Reader,
        earlier: Snapshot,
        crews: Arc<Crews>,
        done: mpsc::UnboundedSender<CopyResult>,
    ) -> Copy {
        let spool = Arc::new(Mutex::new(Spool::new(node.spools.clone())));
        let id = reader.table.id;
        let (on, filling, has_begun) = (node.clone(), spool.clone(), reader.has_begun.clone());
        let load = async move {
            let loaded = reader.run(&crews).await?;
            // Here it holds up no other table.
            replay(&on, loaded.snapshot.as_ref(), || filling.lock().pop_full()).await?;
            Ok(Loaded { at: Instant::now(), ..loaded })
        };
        let task = node.host.spawn(async move { _ = done.send((id, load.await)) });
        Copy { earlier: Some(earlier), has_begun, spool, loaded: None, _task: Task(task) }
    }

    /// For a table whose rows have every transaction that is applied, under this `membership` of the publication.
    pub fn detach(
        node: &Arc<Node>,
        (id, membership): (TableId, u32),
        done: mpsc::UnboundedSender<CopyResult>,
    ) -> Copy {
        let spool = Arc::new(Mutex::new(Spool::new(node.spools.clone())));
        let (on, filling) = (node.clone(), spool.clone());
        let load = async move {
            loop {
                sleep(CALM).await;
                if !replay(&on, None, || filling.lock().pop_full()).await? {
                    return Ok(Loaded {
                        snapshot: None,
                        at: Instant::now(),
                        membership,
                        is_marked: true,
                    });
                }
            }
        };
        let task = node.host.spawn(async move { _ = done.send((id, load.await)) });
        Copy {
            earlier: None,
            has_begun: Arc::new(true.into()),
            spool,
            loaded: None,
            _task: Task(task),
        }
    }

    /// For a transaction that some cut shows, as will any snapshot that is yet to be taken.
    pub fn has(&self, xid: u32) -> bool {
        let first = self.loaded.iter().flat_map(|it| &it.snapshot);
        !self.has_begun.load(SeqCst) || self.earlier.iter().chain(first).any(|it| it.shows(xid))
    }

    /// For the ops of a change to `table` that it does not have.
    pub fn set_aside(&self, xid: u32, table: &Table, ops: Vec<Op>) -> Result<(), Misfit> {
        let mut spool = self.spool.lock();
        for op in ops {
            let verb = match op.verb {
                Verb::Insert { row, .. } => {
                    let key = table.key.iter().map(|column| row[*column].clone()).collect();
                    Verb::Put { key, row: Some(row) }
                }
                other => other,
            };
            spool.push(xid, &Op { verb, expect: None, ..op })?;
        }
        Ok(())
    }

    /// Replays what is left, once it is loaded and the stream has passed its last piece.
    pub async fn finish(self, node: &Node) -> Result<(), Misfit> {
        let loaded = self.loaded.expect("only a copy that is loaded can have caught up");
        replay(node, loaded.snapshot.as_ref(), || self.spool.lock().pop()).await.map(drop)
    }
}

/// Returns whether there was anything to replay.
async fn replay(
    node: &Node,
    first: Option<&Snapshot>,
    mut next: impl FnMut() -> std::io::Result<Option<Batch>>,
) -> Result<bool, Misfit> {
    let mut had_any = false;
    while let Some(batch) = next()? {
        let lacking = batch.into_iter().filter(|(xid, _)| first.is_none_or(|it| !it.shows(*xid)));
        write_visibly(node, lacking.map(|(_, op)| op).collect()).await?;
        had_any = true;
    }
    Ok(had_any)
}
