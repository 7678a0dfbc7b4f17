//! Finding an epoch that no write from before a change of the catalog can come after.

use std::collections::BTreeSet;
use std::time::Duration;

use tributary_epoch::{Epoch, Position, ShardId};
use tributary_schema::Catalog;

use super::{Fetcher, ReadClass};
use crate::messages::{Answer, Question};

/// A shard that does not answer is usually electing a leader, which takes several of these.
pub(super) const RETRY: Duration = Duration::from_millis(100);

/// See [`Shards::fence`](super::Shards::fence). If it `spares_lost` shards, it leaves out those that are stopped.
pub(super) async fn fence(fetcher: &Fetcher, catalog: &Catalog, spares_lost: bool) -> Epoch {
    let (cluster, mut passed) = (&fetcher.cluster, BTreeSet::new());
    let clear = |shard| async move {
        let (installed, _) = pass(fetcher, shard, catalog.version, Position(0)).await;
        resolved(fetcher, shard, installed).await;
    };
    let clear_or_skip = |shard| async move {
        let lost = async {
            while !cluster.is_stopped(shard) {
                tokio::time::sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            () = lost, if spares_lost => {}
            () = clear(shard) => {}
        }
    };
    // A shard may have split before it had the catalog. The cut then has its child by now.
    loop {
        let shards = cluster.membership().shards().map(|info| info.id).collect::<Vec<_>>();
        let shards: Vec<_> = shards.into_iter().filter(|shard| passed.insert(*shard)).collect();
        if shards.is_empty() {
            return cluster.newest();
        }
        futures::future::join_all(shards.into_iter().map(clear_or_skip)).await;
    }
}

/// Waits for an epoch that covers the shard's log `through` there, and has decided all that was prepared by then.
pub(super) async fn resolved(fetcher: &Fetcher, shard: ShardId, through: Position) {
    let (_, visible) = pass(fetcher, shard, 0, through).await;
    fetcher.cluster.wait_covered(shard, visible).await;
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
