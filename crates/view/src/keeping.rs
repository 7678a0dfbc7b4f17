//! What fills and the maintainer have in common, and the choices that both must make alike.
//!
//! Invariant: no answer depends on those choices.

use std::sync::Arc;

use tributary_epoch::Cluster;
use tributary_host::Host;
use tributary_shard::Shards;

use crate::costs::Price;
use crate::dataflow::shared::Subplans;
use crate::inbox::Inbox;
use crate::memos::Memos;
use crate::parking::Quarter;
use crate::policy::Policy;
use crate::published::Published;
use crate::resident::{Resident, Residents};
use crate::thrift::Thrift;

/// A reader does not mind a fill that takes no longer than this.
const UNFELT: Price = Price(500.0);

/// What fills and the maintainer have in common: where results come from, where they are kept, who
/// decides on that, and how a result gets from the one to the other.
pub struct Keeping {
    pub host: Host,
    pub cluster: Cluster,
    pub shards: Shards,
    pub residents: Arc<Residents>,
    pub memos: Memos,
    pub subplans: Arc<Subplans>,
    pub policy: Policy,
    pub thrift: Thrift,
    pub inbox: Arc<Inbox>,
}

impl Keeping {
    pub fn is_thrifty_with(&self, cache: &Published) -> bool {
        self.thrift.applies_to(&cache.debt, self.residents.quarter())
    }

    /// Whether this node does without a cache's owners. While a cache is quiet, a hop costs nothing that is
    /// scarce, and saves memory.
    pub fn is_self_sufficient(&self, cache: &Published) -> bool {
        cache.fill_cost.is_at_hand() && (cache.wagers.are_spent() || self.is_thrifty_with(cache))
    }

    /// Whether a result's readers fill it directly while it is parked, so that no step has to wait for it.
    pub fn reassembles(&self, resident @ Resident { cache, .. }: &Resident) -> bool {
        let price = resident.price_of_reassembly();
        self.is_thrifty_with(cache)
            && cache.fill_cost.is_at_hand()
            && (price <= UNFELT || cache.upkeep.exceeds(price))
    }

    /// Whether that is also less work than a step.
    pub fn would_rather_reassemble(&self, resident: &Resident) -> bool {
        self.reassembles(resident) && resident.cache.upkeep.exceeds(resident.price_of_reassembly())
    }

    pub async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Quarter::LENGTH).await;
            self.residents.begin_quarter();
            // Memos may have earned more room, though no write or offer comes.
            if self.thrift.applies_to_any(self.residents.quarter()) {
                self.inbox.nudge();
            }
            self.memos.sweep().await;
        }
    }
}
