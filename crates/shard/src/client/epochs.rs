//! What a read needs of this node's timeline, with its waits bounded and its failures as a read's.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use tributary_epoch::{Cluster, Epoch, FetchError, Frame, Moment, ShardId};
use tributary_schema::{KeyHash, SourceId};

use super::ReadError;

/// How long to wait for an epoch, or for old frames.
const FRAME_WAIT: Duration = Duration::from_secs(1);

/// Waits a little for this node to hear of `epoch`.
pub(super) async fn reach(cluster: &Cluster, epoch: Epoch) -> Result<(), ReadError> {
    if epoch <= cluster.newest() {
        return Ok(());
    }
    let arrival = Box::pin(timeout(FRAME_WAIT, cluster.wait_epoch(epoch)));
    arrival.await.map_err(|_| ReadError::Unavailable)
}

pub(super) fn moment(cluster: &Cluster, shard: ShardId, epoch: Epoch) -> Result<Moment, ReadError> {
    cluster.moment(shard, epoch).map_err(|_| ReadError::TooOld)
}

/// The frames in `(after, through]` that may have changed a key, oldest first.
pub(super) async fn touches(
    cluster: &Cluster,
    source: SourceId,
    hash: KeyHash,
    after: Epoch,
    through: Epoch,
) -> Result<Vec<Arc<Frame>>, ReadError> {
    if let Ok(touches) = cluster.touches(source, hash, after, through) {
        return Ok(touches);
    }
    let fetching = cluster.fetch_touches(source, hash, after, through);
    match Box::pin(timeout(FRAME_WAIT, fetching)).await {
        Ok(Ok(touches)) => Ok(touches),
        Ok(Err(FetchError::Gone)) => Err(ReadError::TooOld),
        Ok(Err(FetchError::Unreachable)) | Err(_) => Err(ReadError::Unavailable),
    }
}

/// `true` proves that a key is the same at two epochs, in either order. It takes no lock.
#[inline]
pub(super) fn is_unchanged(
    cluster: &Cluster,
    source: SourceId,
    key: &[u8],
    (a, b): (Epoch, Epoch),
) -> bool {
    // The frames after a source was dropped are silent about it, whatever changed.
    a == b
        || cluster.is_untouched(source, KeyHash::of(source, key), a.min(b), a.max(b))
            && cluster.schema().sources.contains_key(&source)
}
