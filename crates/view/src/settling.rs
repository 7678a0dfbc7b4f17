//! Holding back an answer whose last change other nodes may not show yet.
//!
//! Invariant: an answer is taken back to the [common ground](tributary_epoch::Cluster::common_ground), or else as far as
//! its session and this node can go. Its caller then has to [wait](tributary_epoch::Cluster::await_ground) for the rest.

use std::time::Duration;

use bytes::BytesMut;
use tributary_epoch::{Epoch, Unreachable};
use tributary_host::Bug;
use tributary_schema::{KeyHash, SourceId};

use crate::cache::published::Published;
use crate::keep::Keeping;
use crate::{At, Key, Request, Served, Views};

/// Going back to before its key's circuit came takes a second fill, so a reader first waits this long to be let go.
const BEFORE_ANOTHER_FILL: Duration = Duration::from_millis(50);

/// From when a fill's rows at `epoch` are known to have been the same, as far as that spares them being held.
///
/// They depend only on the `keys` that it read. So at any epoch at which those were the same, it would
/// have read the same keys, and made the same rows.
pub fn since(
    keeping: &Keeping,
    cache: &Published,
    keys: impl Iterator<Item = (SourceId, KeyHash)>,
    epoch: Epoch,
) -> Epoch {
    let Keeping { host, cluster, .. } = keeping;
    if host.has_bug(Bug::FillHidesChange) {
        return cache.published;
    }
    if cluster.has_settled(epoch) || epoch > cluster.newest() {
        return epoch;
    }
    let touches = keys.map(|(source, hash)| cluster.last_touch(source, hash));
    let changed = touches.fold(cache.published, Epoch::max);
    match keeping.has_sources_of(cache) {
        true => changed.max(Epoch(cluster.schema().catalog.since)).min(epoch),
        false => epoch,
    }
}

impl Views {
    /// For rows that were `served` from `start` in the output, to a session that has `seen` an epoch. It may put
    /// earlier ones in their place. The caller bounds the wait.
    pub async fn settle(
        &self,
        request: &Request<'_>,
        (served, seen): (Served, Epoch),
        (out, start): (&mut BytesMut, usize),
    ) -> Result<Served, Unreachable> {
        let cluster = &self.0.cluster;
        let ground = cluster.common_ground(served.since).await?;
        let at = ground.max(cluster.floor()).max(seen).max(request.cache.published);
        if at >= served.since {
            return Ok(served);
        }
        let (request, mut rows) = (Request { at: At::Exactly(at), ..*request }, BytesMut::new());
        let earlier = async {
            let key = Key::new(request.cache, request.args);
            if self.0.residents.find(&key).is_some_and(|it| it.came > at) {
                tokio::time::sleep(BEFORE_ANOTHER_FILL).await;
            }
            match self.answer_at_once(&request, None, &mut rows) {
                Some(earlier) => Ok(earlier),
                None => self.answer(&request, None, &mut rows).await,
            }
        };
        tokio::select! {
            biased;
            () = cluster.wait_settled(served.since) => Ok(served),
            Ok(earlier) = earlier => {
                out.truncate(start);
                out.extend_from_slice(&rows);
                Ok(earlier.served)
            }
        }
    }
}
