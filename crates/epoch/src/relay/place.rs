//! How a node finds its place in the tree, and another when the membership changes or its parent fails.
//!
//! Invariant: a parent that is left is told so, and the next hears everything at once.

use std::sync::Arc;

use tokio::time::Instant;

use super::messages::{NodeSet, Up};
use super::parents::Mending;
use super::{Output, Relay};
use crate::Membership;

impl Relay {
    pub(super) fn follow_membership(&mut self, membership: &Arc<Membership>, now: Instant) {
        let old = std::mem::replace(&mut self.membership, membership.clone());
        if !old.shares_members(membership) || old.sequencer() != membership.sequencer() {
            self.reshape();
        }
        self.muster.follow(membership, self.is_large());
        self.follow_shape(now);
    }

    pub(super) fn reshape(&mut self) {
        self.parents.reshape(&self.membership, self.config.most_flat(self.pulse.is_bulky));
    }

    /// Goes to its first choice of a parent, if that is now another.
    pub(super) fn follow_shape(&mut self, now: Instant) {
        if self.parents.rank(self.pulse.root, &self.membership) && !self.leading {
            self.choose_parent(0, now);
        }
    }

    /// Finds its place under a new root.
    pub(super) fn start_over(&mut self, now: Instant) {
        self.parents.rank(self.pulse.root, &self.membership);
        self.choose_parent(0, now);
    }

    pub(super) fn mend(&mut self, now: Instant) {
        if self.leading {
            return;
        }
        match self.parents.review(self.pulsed, self.longest_silence(), now) {
            Some(Mending::Choose(rank)) => self.choose_parent(rank, now),
            Some(Mending::Probe(first)) => {
                let first = self.membership.address(first);
                self.outputs.extend(first.map(|address| Output::Up(address.clone(), Up::Probe)));
            }
            None => {}
        }
    }

    /// Goes round a parent that was renewing its lease `before`, and is no longer among those `present`. That
    /// is known well before its silence shows it, and writes are waiting. A root is replaced by an election.
    pub fn avoid_failed_parent(&mut self, before: &NodeSet, present: &NodeSet, now: Instant) {
        let parent = self.parent().map(|(id, _)| id).filter(|id| *id != self.pulse.root);
        if parent.is_some_and(|id| before.contains(id) && !present.contains(id))
            && let Some(rank) = self.parents.best_of(present)
        {
            self.choose_parent(rank, now);
        }
    }

    pub(super) fn choose_parent(&mut self, rank: usize, now: Instant) {
        let Some(parent) = self.parents.candidate(rank, &self.membership, now) else { return };
        let left = self.parents.replace(Some(parent));
        self.outputs.extend(left.map(|it| Output::Up(it, Up::Leave(self.me))));
        self.pass_up(true, now);
    }
}
