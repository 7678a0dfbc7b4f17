//! Having the catalog allow for what a shard has [lost](crate::machine::KnownLosses).
//!
//! The write-off cannot wait for this, since a sequencer that is being rebuilt waits for the shard.
//! Reads and writes wait instead, and any later leader finishes what this one has begun.
//!
//! Invariant: sources start afresh only after every lost split has been made again. Until then the
//! shard would fill them from rows that are another's.

use std::time::Duration;

use tokio::time::sleep;
use tributary_epoch::{Membership, Position, ShardInfo, Split};
use tributary_schema::{Catalog, NotedLoss};

use super::Context;
use crate::Status;
use crate::machine::KnownLosses;

/// Between looks at a loss that has not been noted.
const PAUSE: Duration = Duration::from_millis(20);

fn known_losses(Context { cluster, shard, .. }: &Context) -> KnownLosses {
    KnownLosses { birth: shard.birth, noted: cluster.catalog().losses.get(&shard.id.0).copied() }
}

/// Whether the catalog has yet to allow for a loss, so that writers still trust the shard's claims.
pub(super) fn is_untold(context: &Context) -> bool {
    known_losses(context).readable_from(&context.reader.status()).is_none()
}

/// Runs on every replica.
pub(super) async fn follow_notes(context: Context) {
    let mut schema = context.cluster.watch_schema();
    loop {
        context.reader.set_known_losses(known_losses(&context));
        if schema.changed().await.is_err() {
            return;
        }
    }
}

/// Runs on a leader, once the shard has written off a loss. A restore may replace the note later.
pub(super) async fn make_known(context: Context) {
    let Context { cluster, shard, reader, .. } = &context;
    let mut schema = cluster.watch_schema();
    loop {
        let status = reader.status();
        if known_losses(&context).readable_from(&status).is_none() {
            if lost_split(&cluster.membership(), shard, &status).is_none() {
                note(&context, status.lost_through).await;
            }
            sleep(PAUSE).await;
        } else if schema.changed().await.is_err() {
            return;
        }
    }
}

/// It takes two changes of the catalog, since the second names the epoch of the first.
async fn note(Context { cluster, shard, .. }: &Context, through: Position) {
    let current = cluster.catalog();
    let Ok(since) = cluster.swap_catalog(current.version, current.after_loss()).await else {
        return;
    };
    tracing::warn!(shard = shard.id.0, "writes were lost, so caches and indexes are built again");
    loop {
        let mut next = Catalog::clone(&cluster.catalog());
        next.losses.insert(shard.id.0, NotedLoss { through: through.0, since: since.0 });
        if cluster.swap_catalog(next.version, next).await.is_ok() {
            return;
        }
        sleep(PAUSE).await;
    }
}

/// The earliest split that the membership has, and that went with the entries which the shard lost.
pub(super) fn lost_split(
    membership: &Membership,
    shard: &ShardInfo,
    status: &Status,
) -> Option<Split> {
    if status.lost_through == Position(0) {
        return None;
    }
    let heirs = membership.shards().filter(|it| it.first_end == status.extent.last);
    let child = heirs.filter(|it| shard.is_ancestor_of(it)).min_by_key(|it| it.hashes.start())?;
    Some(Split { child: child.id, at: *child.hashes.start() })
}
