//! Finding an epoch that no write from before a change of the catalog can come after.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tributary_epoch::{Epoch, Position, ShardId};
use tributary_schema::{Catalog, Map, TableId};

use super::{Fetcher, ReadClass};
use crate::messages::{Answer, Question};

/// A shard that does not answer is usually electing a leader, which takes several of these.
const RETRY: Duration = Duration::from_millis(100);

/// What this node's fences have passed, so that a change of a table needs only one.
#[derive(Default)]
pub(super) struct Fences(Mutex<Passed>);

#[derive(Default)]
struct Passed {
    /// Of the newest catalog that was fenced.
    version: u64,
    rewritten: Map<TableId, u32>,
    /// For each of those tables, the first fence since its mark.
    epochs: BTreeMap<TableId, Epoch>,
    latest: Epoch,
    /// The shards that had no majority. Everything is fenced again once one of them has.
    skipped: BTreeSet<ShardId>,
}

impl Passed {
    fn epoch_of(&self, tables: Option<&[TableId]>) -> Epoch {
        let Some(tables) = tables else { return self.latest };
        tables.iter().filter_map(|id| self.epochs.get(id).copied()).max().unwrap_or_default()
    }

    fn record(&mut self, catalog: &Catalog, epoch: Epoch, skipped: BTreeSet<ShardId>) {
        for (table, mark) in self.rewritten.edits(&catalog.rewritten) {
            match mark {
                Some(_) => self.epochs.insert(table, epoch),
                None => self.epochs.remove(&table),
            };
        }
        (self.version, self.rewritten) = (catalog.version, catalog.rewritten.clone());
        self.latest = self.latest.max(epoch);
        self.skipped.extend(skipped);
    }
}

impl Fences {
    /// See [`Shards::fence_changes`](super::Shards::fence_changes).
    pub async fn of_changes(&self, fetcher: &Fetcher, tables: Option<&[TableId]>) -> Epoch {
        let catalog = fetcher.cluster.catalog();
        {
            let mut passed = self.0.lock();
            if passed.skipped.iter().any(|it| fetcher.cluster.membership().is_available(*it)) {
                *passed = Passed::default();
            }
            let mut changed = passed.rewritten.edits(&catalog.rewritten).into_iter();
            if !changed.any(|(id, mark)| mark.is_some() && tables.is_none_or(|it| it.contains(&id)))
            {
                return passed.epoch_of(tables);
            }
        }
        let (epoch, skipped) = Box::pin(fence(fetcher, &catalog, true)).await;
        let mut passed = self.0.lock();
        if passed.version <= catalog.version {
            passed.record(&catalog, epoch, skipped);
        }
        passed.epoch_of(tables)
    }
}

/// See [`Shards::fence`](super::Shards::fence). If it `spares_lost` shards, which have no majority,
/// it also says which it left out.
pub(super) async fn fence(
    fetcher: &Fetcher,
    catalog: &Catalog,
    spares_lost: bool,
) -> (Epoch, BTreeSet<ShardId>) {
    let cluster = &fetcher.cluster;
    let (mut passed, mut skipped) = (BTreeSet::new(), BTreeSet::new());
    let clear = |shard| async move {
        let (installed, _) = pass(fetcher, shard, catalog.version, Position(0)).await;
        let (_, visible) = pass(fetcher, shard, catalog.version, installed).await;
        cluster.wait_covered(shard, visible).await;
    };
    let clear_or_skip = |shard| async move {
        let mut membership = cluster.watch_membership();
        let lost = async { membership.wait_for(|it| !it.is_available(shard)).await.is_ok() };
        tokio::select! {
            biased;
            true = lost, if spares_lost => Some(shard),
            () = clear(shard) => None,
        }
    };
    // A shard may have split before it had the catalog. The cut then has its child by now.
    loop {
        let shards = cluster.membership().shards().map(|info| info.id).collect::<Vec<_>>();
        let shards: Vec<_> = shards.into_iter().filter(|shard| passed.insert(*shard)).collect();
        if shards.is_empty() {
            return (cluster.newest(), skipped);
        }
        let lost = futures::future::join_all(shards.into_iter().map(clear_or_skip)).await;
        skipped.extend(lost.into_iter().flatten());
    }
}

async fn pass(
    fetcher: &Fetcher,
    shard: ShardId,
    catalog: u64,
    through: Position,
) -> (Position, Position) {
    loop {
        let question = Question::Fence { catalog, through };
        let answers = fetcher.fetch([(shard, question)], ReadClass::Maintenance).await;
        if let Ok([Answer::Fence { applied, visible }]) = answers.as_deref() {
            return (*applied, *visible);
        }
        tokio::time::sleep(RETRY).await;
    }
}
