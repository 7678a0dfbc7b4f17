//! Sharing one scattered lookup among the nodes that make it.
//!
//! A site-wide ranking is resident on every node, and its window runs out on all of them at the
//! same epoch. If each asked every shard, the work would grow with the square of the cluster. So
//! they ask one node, the source's *gatherer*, which asks the shards once and gives that
//! answer out for a second.
//!
//! Invariant: an answer is exact at its label, like an index's, and the caller rolls it to its own
//! epoch. A gatherer that fails costs time and nothing else: the caller asks the shards itself.
//! But a gatherer fails for everyone at once, so in a large cluster they ask its stand-ins, or give up.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tributary_epoch::Epoch;
use tributary_host::flights::{Flights, Role};
use tributary_host::{self as host, Responder};
use tributary_schema::{SourceId, Window};

use super::epochs::reach;
use super::lookup::Lookups;
use super::{Fetcher, ReadClass};
use crate::{KeyRange, ReadError};

/// Up to this many nodes, the extra hop costs more than it saves.
const FEW_NODES: usize = 8;
/// Up to this many can all ask all the shards at once.
const MOST_SCATTERING: usize = 64;
/// In a larger cluster this many are tried, since a node must not then ask all the shards itself.
const GATHERERS: u64 = 3;
/// A longer window is no ranking's first page, so others are unlikely to want the same.
const MOST_ENTRIES: usize = 1024;
/// Long enough for every node that ran out at the same epoch to have asked.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// The most epochs that a caller is left to roll through.
const MOST_ROLLED: u64 = 256;
/// As long as any peer is waited for.
const PATIENCE: Duration = Duration::from_millis(80);
/// And more, since the gatherer has to ask every shard.
const PATIENCE_PER_SHARD: Duration = Duration::from_millis(1);

#[derive(Clone, Serialize, Deserialize)]
struct Gather {
    source: SourceId,
    epoch: Epoch,
    range: KeyRange,
    class: ReadClass,
}

impl host::Message for Gather {
    const NAME: &str = "shard.gather";
    const LANE: host::Lane = host::Lane::Reads;
}

impl host::Request for Gather {
    type Response = Option<Gathered>;
}

/// A window, and the epoch at which it is exact.
type Gathered = (Epoch, Window);

/// The latest lookups that this node made for others, finished or not. Callers share one if their
/// epochs lie in the same stretch of [`MOST_ROLLED`].
type Gatherings = Flights<(SourceId, KeyRange, u64), Gathered>;

/// `None` if this node should ask the shards itself.
pub(super) async fn ask_gatherers(
    Fetcher { host, cluster, health, .. }: &Fetcher,
    source: SourceId,
    epoch: Epoch,
    range: &KeyRange,
    class: ReadClass,
) -> Result<Option<Gathered>, ReadError> {
    let membership = Arc::clone(&cluster.membership());
    let (nodes, shards) = (membership.live_nodes().len(), membership.shards().len() as u32);
    if nodes <= FEW_NODES || range.limit > MOST_ENTRIES {
        return Ok(None);
    }
    let may_scatter = nodes <= MOST_SCATTERING;
    let owners =
        (0..4 * GATHERERS).filter_map(|turn| membership.owner(u64::from(source.0) | turn << 32));
    let quick = owners.filter(|it| !membership.is_slow(*it));
    for gatherer in quick.take(if may_scatter { 1 } else { GATHERERS as usize }) {
        let gatherer = membership.address(gatherer);
        let Some(gatherer) = gatherer.filter(|it| !health.is_suspect(it)) else { continue };
        let gather = Gather { source, epoch, range: range.clone(), class };
        match host.call(gatherer, gather, PATIENCE + PATIENCE_PER_SHARD * shards).await {
            Ok(Some(gathered)) => return Ok(Some(gathered)),
            Ok(None) => {}
            Err(_) => health.failed(gatherer),
        }
    }
    if may_scatter { Ok(None) } else { Err(ReadError::Unavailable) }
}

/// Makes scattered lookups for other nodes.
pub(super) struct Gatherer {
    lookups: Arc<Lookups>,
    gatherings: Gatherings,
}

impl Gatherer {
    pub fn start(lookups: Arc<Lookups>) {
        let host = lookups.fetcher.host.clone();
        let gatherer = Arc::new(Gatherer { lookups, gatherings: Gatherings::default() });
        host.clone().on_request(move |_, gather, responder| {
            host.spawn(gatherer.clone().gather_once(gather, responder));
        });
    }

    async fn gather_once(self: Arc<Self>, gather: Gather, responder: Responder<Gather>) {
        let key = (gather.source, gather.range.clone(), gather.epoch.0 / MOST_ROLLED);
        match self.gatherings.join(&key) {
            Role::Passenger(passenger) => responder.reply(passenger.wait(|_| true).await),
            Role::Leader(flight) => {
                let gathered = self.gather(gather).await;
                responder.reply(gathered.clone());
                let Some(gathered) = gathered else { return };
                flight.answer(gathered);
                tokio::time::sleep(REMEMBERED_FOR).await;
            }
        }
    }

    async fn gather(&self, Gather { source, epoch, range, class }: Gather) -> Option<Gathered> {
        let cluster = &self.lookups.fetcher.cluster;
        reach(cluster, epoch).await.ok()?;
        let source = cluster.catalog().sources.get(&source)?.clone();
        // So that the window is still long enough once it has been rolled.
        let most = range.limit.saturating_mul(2);
        Some((epoch, self.lookups.scatter(&source, epoch, (range, most), class).await.ok()?))
    }
}
