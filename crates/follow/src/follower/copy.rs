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
//! Invariant: each commit is in the first snapshot or in the spool. For that, the snapshot is taken only
//! when every transaction has ended that could have written to the table before it was published.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tributary_schema::{Table, TableId};
use tributary_shard::{Op, Verb};
use tributary_upstream::Snapshot;

use super::Task;
use super::load::write_visibly;
use super::pieces::{Loaded, Reader};
use super::rows::Misfit;
use super::spool::{Batch, Spool};
use crate::Node;

/// A copy that has not yet caught up with the stream.
pub struct Copy {
    /// From before it began. What this shows, the copy's own snapshots will too.
    earlier: Snapshot,
    has_begun: Arc<AtomicBool>,
    spool: Arc<Mutex<Spool>>,
    pub loaded: Option<Loaded>,
    _task: Task,
}

/// Every piece is in the shards, and visible, and so is most of the spool.
pub type CopyResult = (TableId, Result<Loaded, Misfit>);

impl Copy {
    /// It reads only while it has one of the `turns`.
    pub fn start(
        node: &Arc<Node>,
        reader: Reader,
        earlier: Snapshot,
        turns: Arc<Semaphore>,
        done: mpsc::UnboundedSender<CopyResult>,
    ) -> Copy {
        let spool = Arc::new(Mutex::new(Spool::new(node.spools.clone())));
        let id = reader.table.id;
        let (on, filling, has_begun) = (node.clone(), spool.clone(), reader.has_begun.clone());
        let load = async move {
            let loaded = reader.run(&turns).await?;
            // Here it holds up no other table.
            replay(&on, &loaded.snapshot, || filling.lock().pop_full()).await?;
            Ok(Loaded { at: Instant::now(), ..loaded })
        };
        let task = node.host.spawn(async move { _ = done.send((id, load.await)) });
        Copy { earlier, has_begun, spool, loaded: None, _task: Task(task) }
    }

    /// For a transaction that some cut shows, as will any snapshot that is yet to be taken.
    pub fn has(&self, xid: u32) -> bool {
        !self.has_begun.load(SeqCst)
            || self.earlier.shows(xid)
            || self.loaded.as_ref().is_some_and(|it| it.snapshot.shows(xid))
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
        replay(node, &loaded.snapshot, || self.spool.lock().pop()).await
    }
}

async fn replay(
    node: &Node,
    first: &Snapshot,
    mut next: impl FnMut() -> std::io::Result<Option<Batch>>,
) -> Result<(), Misfit> {
    while let Some(batch) = next()? {
        let lacking = batch.into_iter().filter(|(xid, _)| !first.shows(*xid));
        write_visibly(node, lacking.map(|(_, op)| op).collect()).await?;
    }
    Ok(())
}
