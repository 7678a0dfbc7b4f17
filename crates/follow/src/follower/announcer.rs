//! Telling nodes which tables have commits that are yet to be applied.
//!
//! A read of any other table then needs no barrier, and so waits for no write. It is a task with a
//! connection of its own, since the follower's loop is busy for as long as a write takes.
//!
//! Invariant: a table is left out of an announcement only if the stream has passed its snapshot, and all
//! that the stream has brought for that table is in its epoch.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::{Bug, Responder};
use tributary_schema::Catalog;
use tributary_upstream::Lsn;
use tributary_value::SqlResult;

use super::backlog::Cut;
use super::flush::Flusher;
use super::herald::Herald;
use super::stream::{MAX_CHANGES, Transaction};
use super::watch::{Checked, Watch};
use crate::Node;
use crate::messages::{Announcement, Glance};
use crate::signs::Imprint;

/// Each node asks one at a time.
const MAX_WAITING: usize = 1 << 12;
/// Before it connects again. Reads use barriers meanwhile.
const RETRY: Duration = Duration::from_secs(1);

/// What the stream has brought, and how much of that is applied.
#[derive(Default)]
pub struct Ledger {
    pub herald: Herald,
    pub flusher: Flusher,
    received: watch::Sender<Lsn>,
    /// For each table, by oid, the end of the last commit that changed it.
    changed: Mutex<BTreeMap<u32, Lsn>>,
    /// The last that is known to have settled, and those since.
    applied: Mutex<VecDeque<Applied>>,
}

#[derive(Clone)]
pub struct Applied {
    /// It has the catalog, and every commit `through` that place.
    pub epoch: Epoch,
    pub through: Lsn,
    pub catalog: Arc<Catalog>,
    /// The catalog has all that was done to its tables by then.
    pub checked: Instant,
}

impl Ledger {
    pub fn note_arrival(&self, node: &Node, transaction: &Transaction) {
        let Transaction { xid, changes, spoils, end, .. } = transaction;
        if let Some(xid) = xid.filter(|_| !transaction.is_news()) {
            // A table whose rows were let go had very many, unless it was truncated.
            let rows = changes.iter().map(|it| (it.layout.table, 1));
            let each = transaction.parts.as_ref().map_or(MAX_CHANGES / 10, |it| it.changes.len());
            node.desk.takings.note_rows(rows.chain(spoils.iter().map(|it| (*it, each))));
            let catalog = node.cluster.catalog();
            let is_watched = |table| catalog.upstream.iter().any(|it| it.watched.needs(table));
            self.herald.tell(*end, Imprint::new(xid, changes, spoils.iter().copied(), is_watched));
        }
        let mut changed = self.changed.lock();
        for table in changes.iter().map(|it| it.layout.table).chain(spoils.iter().copied()) {
            // A stream may begin again further back.
            changed.entry(table).and_modify(|last| *last = *end.max(last)).or_insert(*end);
        }
        drop(changed);
        self.received.send_modify(|received| *received = *end.max(received));
    }

    pub fn note_applied(&self, next: Applied, settled: Epoch) {
        self.herald.note_applied(next.through);
        let mut applied = self.applied.lock();
        applied.pop_back_if(|last| last.epoch == next.epoch);
        applied.push_back(next);
        let superseded = applied.partition_point(|it| it.epoch <= settled).saturating_sub(1);
        applied.drain(..superseded);
    }

    fn settled(&self, node: &Node) -> Option<Applied> {
        self.applied.lock().iter().rfind(|it| it.epoch <= node.cluster.released()).cloned()
    }

    fn pending(&self, applied: &Applied) -> Vec<u32> {
        self.changed
            .lock()
            .iter()
            .filter(|(_, end)| **end > applied.through)
            .map(|it| *it.0)
            .collect()
    }

    async fn until_passed(&self, cut: &Cut) {
        _ = self.received.subscribe().wait_for(|received| *received >= cut.end).await;
    }
}

/// Answers glances. It never ends.
pub async fn announce(node: Arc<Node>, ledger: Arc<Ledger>) {
    loop {
        let (sender, inbox) = mpsc::channel(MAX_WAITING);
        *node.desk.glances.lock() = Some(sender);
        let Err(error) = answer(&node, &ledger, inbox).await;
        tracing::debug!(%error, "not announcing; trying again");
        sleep(RETRY).await;
    }
}

async fn answer(
    node: &Node,
    ledger: &Ledger,
    mut inbox: mpsc::Receiver<Responder<Glance>>,
) -> SqlResult<Infallible> {
    let mut connection = node.connect().await?;
    let (mut watch, mut passed, mut stamped) = (Watch::default(), None, (None, Instant::now()));
    loop {
        let mut askers = Vec::new();
        if inbox.recv_many(&mut askers, MAX_WAITING).await == 0 {
            return Err(super::superseded());
        }
        // Its catalog has to settle first, since commits are held only from then.
        let Some(before) = ledger.settled(node) else { continue };
        let Checked { cut, stamp, .. } = watch.check(&mut connection, &before.catalog).await?;
        if stamped.0.as_ref() != Some(&stamp) {
            stamped = (Some(stamp), Instant::now());
        }
        if passed.as_ref() != Some(&cut.snapshot) {
            if let Some(unflushed) = cut.unflushed
                && timeout_at(ledger.flusher.due(unflushed), ledger.until_passed(&cut))
                    .await
                    .is_err()
            {
                ledger.flusher.flush(&mut connection).await?;
            }
            ledger.until_passed(&cut).await;
        }
        ledger.herald.until_heard().await;
        let (snapshot, version) = (passed.insert(cut.snapshot), before.catalog.version);
        let is_current = |it: &Applied| it.catalog.version == version && it.checked > stamped.1;
        let Some(applied) = ledger.settled(node).filter(is_current) else { continue };
        let mut pending = ledger.pending(&applied);
        pending.retain(|_| !node.host.has_bug(Bug::PendingTablesUntold));
        for asker in askers {
            let (snapshot, pending) = (snapshot.clone(), pending.clone());
            asker.reply(Announcement { snapshot, version, epoch: applied.epoch, pending });
        }
    }
}
