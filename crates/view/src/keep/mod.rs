//! Which results a node keeps, and in which form. Fills and the maintainer must choose alike.
//!
//! ```text
//!  policy:    is a result worth its bytes? One score for both forms, and one budget.
//!  allowance: is there time for circuits? If not, the node is busy, and a key gets a page...
//!  costs:     ...unless running its program again and again has proved dearer than steps.
//! ```
//!
//! A circuit takes each change as it comes, so it needs no shard by the time that it is read. That is worth a fiftieth
//! of a node's time. The allowance is charged what circuits would have cost, so a node stays busy for as long as its load lasts.
//! The circuits that it had take no more steps, and their next readers *reassemble* them as pages.
//!
//! Invariant: no answer depends on those choices.

pub mod allowance;
pub mod costs;
pub mod policy;

use std::sync::Arc;
use std::time::Duration;

use tributary_epoch::{Cluster, Epoch};
use tributary_host::Host;
use tributary_shard::Shards;

use crate::cache::published::Published;
use crate::circuit::dataflow::shared::Subplans;
use crate::circuit::maintain::inbox::Inbox;
use crate::circuit::resident::parking::Quarter;
use crate::circuit::resident::{Resident, Residents};
use crate::keep::allowance::Allowance;
use crate::keep::policy::Policy;
use crate::page::Pages;

/// What fills and the maintainer have in common: where results come from, where they are kept, who
/// decides on that, and how a result gets from the one to the other.
pub struct Keeping {
    pub host: Host,
    pub cluster: Cluster,
    pub shards: Shards,
    pub residents: Arc<Residents>,
    pub pages: Pages,
    pub subplans: Arc<Subplans>,
    pub policy: Policy,
    pub time_for_circuits: Allowance,
    pub inbox: Arc<Inbox>,
}

impl Keeping {
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.charge_for_circuits(Duration::ZERO)
    }

    /// Notes what a circuit takes, or would take, and returns whether the node is busy.
    #[inline]
    pub fn charge_for_circuits(&self, time: Duration) -> bool {
        self.time_for_circuits.spend(time, self.residents.quarter()).is_zero()
    }

    /// Whether this node has no time for a cache's circuits, and can do without them and their owners.
    pub fn prefers_pages(&self, cache: &Published) -> bool {
        cache.fill_cost.is_at_hand() && (cache.is_rank || self.is_busy())
    }

    /// Whether a result's readers make a page of it instead, so that no step has to wait for it.
    pub fn reassembles(&self, resident: &Resident) -> bool {
        !resident.is_needed() && self.prefers_pages(&resident.cache)
    }

    /// Whether a new row of one of a cache's results may name a key that only other nodes have.
    pub fn probes_afar(&self, cache: &Published) -> bool {
        cache.probed.iter().any(|source| self.shards.calls_for(*source, 1) > 0.0)
    }

    /// The frames after a source was dropped are silent about it. The schema is at least as new as the newest.
    pub fn has_sources_of(&self, cache: &Published) -> bool {
        let schema = self.cluster.schema();
        cache.definition.sources.iter().all(|it| schema.sources.contains_key(it))
    }

    /// Has the pages' stamps hear the frames that have come, unless they have got to `epoch`.
    #[inline]
    pub fn stamp_frames(&self, epoch: Epoch) {
        if epoch > self.pages.stamps.heard() {
            self.pages.stamps.catch_up(&self.host, &self.cluster, self.pages.bytes() > 0);
        }
    }

    pub async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Quarter::LENGTH).await;
            self.residents.begin_quarter();
            // Pages may have earned more room, though no write or offer comes.
            if self.is_busy() {
                self.inbox.nudge();
            }
            self.pages.sweep().await;
        }
    }
}
