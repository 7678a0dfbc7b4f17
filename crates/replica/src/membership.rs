//! Who is in a group, and the next step from there towards a [`Goal`].
//!
//! Invariant: successive memberships differ in one node, which enters and leaves as a learner.
//! Anyone who may still vote or be elected under the membership before or after is therefore a
//! member of this one, which is what lets a recovering replica ask *everyone*.

use std::collections::BTreeMap;

use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};
use tributary_host::Address;

use crate::{EntryId, Goal};

/// Raft's name for a node. Zero means nobody.
pub fn raft_id(address: &Address) -> u64 {
    xxhash_rust::xxh3::xxh3_64(address.as_str().as_bytes()).max(1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    Voter,
    Learner,
}

pub type Seats = BTreeMap<Address, Seat>;

/// The default, with no seats, means that none is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    /// The committed entry that set it, or the default for the founders.
    pub entry: EntryId,
    pub seats: Seats,
}

#[derive(Debug, PartialEq, Eq)]
pub enum SeatChange {
    Reseat(Seats),
    HandOver(Address),
}

impl Seating {
    pub fn founded_by(founders: Vec<Address>) -> Self {
        Self {
            entry: EntryId::default(),
            seats: founders.into_iter().map(|node| (node, Seat::Voter)).collect(),
        }
    }

    pub fn is_known(&self) -> bool {
        self.with(Seat::Voter).next().is_some()
    }

    pub fn is_logged(&self) -> bool {
        self.entry != EntryId::default()
    }

    /// Becomes `other` if that is newer.
    pub fn learn(&mut self, other: &Seating) {
        if (other.is_known(), other.entry) > (self.is_known(), self.entry) {
            *self = other.clone();
        }
    }

    pub fn with(&self, seat: Seat) -> impl Iterator<Item = &Address> + Clone {
        self.seats.iter().filter(move |(_, held)| **held == seat).map(|(node, _)| node)
    }

    pub fn is_voter(&self, node: &Address) -> bool {
        self.seats.get(node) == Some(&Seat::Voter)
    }

    pub fn conf_state(&self) -> ConfState {
        ConfState::from((
            self.with(Seat::Voter).map(raft_id),
            self.with(Seat::Learner).map(raft_id),
        ))
    }

    /// What `leader` should do next. A node is `fit` if it is in touch and has caught up, and `dead` if it has long been silent.
    pub fn next_step(
        &self,
        goal: &Goal,
        leader: &Address,
        fit: impl Fn(&Address) -> bool,
        dead: impl Fn(&Address) -> bool,
    ) -> Option<SeatChange> {
        if !self.is_logged() {
            // Put the founders in the log, for blank replicas that are not told who they were.
            return Some(SeatChange::Reseat(self.seats.clone()));
        }
        if let Some((node, seat)) = self.next_change(goal, leader, &fit, dead) {
            let mut seats = self.seats.clone();
            match seat {
                Some(seat) => seats.insert(node.clone(), seat),
                None => seats.remove(node),
            };
            return Some(SeatChange::Reseat(seats));
        }
        let unwanted = |node: &Address| !goal.voters.is_empty() && !goal.voters.contains(node);
        let any_voter = goal.voters.iter().filter(|_| unwanted(leader));
        let mut heirs = goal.leader.iter().filter(|node| !unwanted(node)).chain(any_voter);
        let heir = heirs.find(|node| self.is_voter(node) && fit(node))?;
        (heir != leader).then(|| SeatChange::HandOver(heir.clone()))
    }

    fn next_change<'a>(
        &'a self,
        goal: &'a Goal,
        leader: &Address,
        fit: &impl Fn(&Address) -> bool,
        dead: impl Fn(&Address) -> bool,
    ) -> Option<(&'a Address, Option<Seat>)> {
        // Even without a goal. Left over from a move, a learner would hold up every survey.
        if let Some(node) = self.with(Seat::Learner).find(|node| !goal.voters.contains(node)) {
            // A voter counts as replaced once it has gone, so its successor must have its vote by then.
            let heir = self.with(Seat::Learner).find(|it| goal.voters.contains(it) && fit(it));
            return Some(heir.map_or((node, None), |heir| (heir, Some(Seat::Voter))));
        }
        if goal.voters.is_empty() {
            return None;
        }
        if let Some(node) = goal.voters.iter().find(|node| !self.seats.contains_key(node)) {
            // A goal that takes it for a holder is from before it left, and it may be gone for good.
            return (!goal.holders.contains(node)).then_some((node, Some(Seat::Learner)));
        }
        let keeps_quorum = |spare: &&Address| {
            let rest = self.with(Seat::Voter).filter(|node| node != spare);
            2 * rest.clone().filter(|node| fit(node)).count() > rest.count()
        };
        let spares =
            self.with(Seat::Voter).filter(|node| !goal.voters.contains(node) && *node != leader);
        let spare = spares.min_by_key(|node| fit(node)).filter(keeps_quorum);
        if self.with(Seat::Learner).next().is_some() {
            let newcomer = self.with(Seat::Learner).find(|node| fit(node))?;
            // Beside a dead voter, one more would make the group depend on the newcomer.
            if !spare.is_some_and(dead) {
                return Some((newcomer, Some(Seat::Voter)));
            }
        }
        Some((spare?, Some(Seat::Learner)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_voter_loses_its_vote_before_its_successor_gets_one() {
        let [a, b, dead, heir] = ["a:1", "b:1", "dead:1", "heir:1"].map(Address::new);
        let holders = vec![a.clone(), b.clone(), dead.clone()];
        let entry = EntryId { term: 2, index: 9 };
        let mut seating = Seating { entry, ..Seating::founded_by(holders.clone()) };
        let goal = Goal { voters: vec![a.clone(), b, heir], holders, ..Goal::default() };
        while let Some(SeatChange::Reseat(seats)) =
            seating.next_step(&goal, &a, |it| *it != dead, |it| *it == dead)
        {
            seating.seats = seats;
            assert!(seating.with(Seat::Voter).count() <= 3, "the two that stay are no majority");
        }
        assert_eq!(seating.seats, Seating::founded_by(goal.voters).seats);
    }

    #[test]
    fn a_goal_from_before_a_move_does_not_undo_it() {
        let [a, b, left, joined] = ["a:1", "b:1", "left:1", "joined:1"].map(Address::new);
        let (before, after) = (vec![a.clone(), b.clone(), left], vec![a.clone(), b, joined]);
        let entry = EntryId { term: 2, index: 9 };
        let seating = Seating { entry, ..Seating::founded_by(after.clone()) };
        let step = |holders| {
            let goal = Goal { voters: before.clone(), holders, ..Goal::default() };
            seating.next_step(&goal, &a, |_| true, |_| false)
        };
        assert_eq!(step(before.clone()), None);
        assert!(matches!(step(after), Some(SeatChange::Reseat(_))), "a move back is still made");
    }
}
