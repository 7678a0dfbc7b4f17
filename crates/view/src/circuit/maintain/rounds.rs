//! Catching up parked results that no reader has asked for, in time that is spare.
//!
//! Changes that were put off may need lookups, and by the next read their shard may be lost. So after any change
//! the maintainer makes a *round* of its results, and has those that are parked take their changes in the background.
//! It passes over those that their readers will [reassemble](Keeping::reassembles) from what is at hand.
//!
//! Invariant: rounds take a bounded share of the node's time, and leave half of the background's lanes free.

use super::Maintainer;
use super::inventory::Slot;
use super::job::AROUND_A_JOB;
use super::tidy::Pass;
use crate::keep::Keeping;
use crate::keep::allowance::Allowance;
use crate::keep::costs::Price;

/// About what it takes to see that a result is not parked.
const VISIT: Price = Price(0.25);

pub struct Rounds {
    /// Whether a result may have been parked since the last round began.
    pub is_due: bool,
    pass: Pass,
    /// The parked results that the next step is to start on.
    pub found: Vec<Slot>,
    spare_time: Allowance,
}

impl Rounds {
    pub fn new(spare_time: Allowance) -> Self {
        Self { is_due: false, pass: Pass::default(), found: Vec::new(), spare_time }
    }

    pub fn are_over(&self) -> bool {
        !self.is_due && !self.pass.is_under_way()
    }
}

impl Maintainer {
    /// A lone node outlasts none of its shards. A busy one that has them all leaves its rounds for quieter times.
    pub(super) fn begin_round_if_due(&mut self) {
        let Keeping { cluster, shards, .. } = &*self.keeping;
        let is_far = |source: &_| shards.calls_for(*source, 1) > 0.0;
        let has_far =
            self.caches.handles().iter().flat_map(|it| &it.definition.sources).any(is_far);
        if (has_far || !self.keeping.is_busy())
            && std::mem::take(&mut self.rounds.is_due)
            && cluster.membership().nodes().len() > 1
        {
            self.rounds.pass.start();
        }
    }

    pub(super) fn may_go_round(&self) -> bool {
        let Keeping { residents, host, .. } = &*self.keeping;
        self.rounds.pass.is_under_way()
            && self.rounds.found.len() + host.threads() < self.elsewhere.free_lanes()
            && !self.rounds.spare_time.left(residents.quarter()).is_zero()
    }

    /// Makes up to so many `visits`.
    pub(super) fn go_round(&mut self, visits: usize) {
        let (keeping, mut price) = (self.keeping.clone(), Price(0.0));
        for _ in 0..visits {
            let next = self.may_go_round().then(|| self.rounds.pass.advance(&self.inventory));
            let Some(slot) = next.flatten() else { break };
            let held = &self.inventory[slot];
            let (resident, is_stale) = (&held.resident, held.stale_since.is_some());
            price.0 += VISIT.0;
            if !resident.parking.is_parked() || is_stale {
                continue;
            }
            let is_owed = !keeping.reassembles(resident) || keeping.probes_afar(&resident.cache);
            match held.state.as_ref().filter(|_| is_owed) {
                Some(state) => {
                    price.0 += held.price_of(state, held.put_off().rows).0 + AROUND_A_JOB.0;
                    self.rounds.found.push(slot);
                    keeping.inbox.nudge();
                }
                None => self.rounds.is_due = true,
            }
        }
        self.rounds.spare_time.spend(price.time(), keeping.residents.quarter());
    }
}
