//! What fills and the maintainer have in common, and the choices that both must make alike.
//!
//! Invariant: no answer depends on those choices.

pub mod costs;
pub mod policy;
pub mod thrift;

use std::sync::Arc;

use tributary_epoch::{Cluster, Epoch};
use tributary_host::Host;
use tributary_shard::Shards;

use crate::cache::published::Published;
use crate::dataflow::shared::Subplans;
use crate::keep::policy::Policy;
use crate::keep::thrift::Thrift;
use crate::maintain::inbox::Inbox;
use crate::page::Pages;
use crate::resident::parking::Quarter;
use crate::resident::{Resident, Residents};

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
    pub thrift: Thrift,
    pub inbox: Arc<Inbox>,
}

impl Keeping {
    pub fn is_thrifty_with(&self, cache: &Published) -> bool {
        self.thrift.applies_to(&cache.debt, self.residents.quarter())
    }

    /// Whether this node has no time for a cache's circuits, and can do without them and their owners.
    pub fn prefers_pages(&self, cache: &Published) -> bool {
        cache.fill_cost.is_at_hand() && self.is_thrifty_with(cache)
    }

    /// Whether a result's readers make a page of it instead, so that no step has to wait for it.
    pub fn reassembles(&self, resident: &Resident) -> bool {
        !resident.is_needed() && self.prefers_pages(&resident.cache)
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
            if self.thrift.applies_to_any(self.residents.quarter()) {
                self.inbox.nudge();
            }
            self.pages.sweep().await;
        }
    }
}
