//! Commits that nobody has waited for, because their client or its node has gone.
//!
//! Such a client may look on another connection for what it wrote. So a node tells all others of a client that has
//! left before its reply, and a node's death shows by its connections, which break when its clients' do.
//!
//! Invariant: once a node knows of either, each of its reads shows all that had been committed by then.

use std::sync::atomic::Ordering::{Acquire, Release};

use super::{Freshness, Inner, LEASE, LocalTime};
use crate::messages::Orphaned;

impl Freshness {
    /// A read that has just arrived has to show all that was committed by this time, whatever its session has seen.
    pub fn common_floor(&self) -> LocalTime {
        // What a dead node's clients had sent may commit a little later.
        match self.do_hits_wait() || self.0.host.has_lost_a_peer(LEASE) {
            true => self.now(),
            false => LocalTime(self.0.orphaned.load(Acquire)),
        }
    }

    /// For a client that has left, and may have committed something.
    pub fn tell_of_orphan(&self) {
        let Inner { host, cluster, .. } = &*self.0;
        self.note_orphan();
        if !self.do_results_wait() {
            return;
        }
        let membership = cluster.membership();
        let others = membership.live_nodes().iter().filter(|it| **it != cluster.node_id());
        for address in others.filter_map(|it| membership.address(*it)) {
            let (caller, address) = (host.clone(), address.clone());
            host.spawn(async move { _ = caller.call(&address, Orphaned, LEASE).await });
        }
    }

    pub(super) fn note_orphan(&self) {
        self.0.orphaned.fetch_max(self.now().0, Release);
        self.0.orphans.increment();
    }
}
