//! How a replica that stops on purpose spares its next boot the survey of every member.
//!
//! A survey has to ask everyone, since anyone might hold a promise that our disk has forgotten. But
//! a follower that falls silent for good in its leader's term has promised nothing that is not in
//! that leader's term and log. So it says farewell, and the leader *vouches* for its next boot: the
//! leader's report alone then ends that boot's survey, whatever disk it has.
//!
//! That holds only if no boot in between has made promises. One could do so only by
//! - hearing from this leader, which vouches for the first boot that it meets, and no later one; or
//! - reaching a barrier that the others committed. With three voters this leader is one of them, so
//!   it forgets all farewells on taking another's entries, or when the membership changes.
//!
//! A farewell that was long in the network could be from before such a boot, so it must echo the
//! number of the leader's latest meeting with its sender. All of this is only in the leader's memory.

use std::collections::BTreeMap;

use super::Replica;
use crate::driver::Turn;
use crate::membership::Seat;
use crate::recovery::Rule;
use crate::shared::Departure;
use crate::wire::Body;

/// With more, a barrier could be committed without the leader that holds the farewell. They also
/// have less need, since one that restarts still leaves a majority beside one that is dead.
const MOST_VOTERS: usize = 3;

/// The farewells that this replica has taken as leader, by Raft id.
#[derive(Default)]
pub struct Farewells(BTreeMap<u64, Farewell>);

struct Farewell {
    boot: u64,
    /// The first other boot of that replica to be heard from since.
    heir: Option<u64>,
}

impl Farewells {
    /// Notes that a boot of a peer was heard from.
    pub fn meet(&mut self, id: u64, boot: u64) {
        let Some(farewell) = self.0.get_mut(&id).filter(|it| it.boot != boot) else { return };
        if *farewell.heir.get_or_insert(boot) != boot {
            farewell.heir = Some(boot);
            if Rule::VouchOnlyForTheNextBoot.holds() {
                self.0.remove(&id);
            }
        }
    }

    pub fn vouch_for(&self, id: u64, boot: u64) -> bool {
        self.0.get(&id).is_some_and(|farewell| farewell.heir == Some(boot))
    }

    /// The group may now go on without this replica's knowing which boots take part.
    pub fn forget(&mut self) {
        if Rule::VouchOnlyForTheNextBoot.holds() {
            self.0.clear();
        }
    }
}

impl Replica {
    /// If the node is stopping, falls silent and tells the leader so. Until this boot has finished a
    /// survey, its term says nothing of the earlier ones, and there is no farewell.
    pub(super) fn depart_if_asked(&mut self, turn: &mut Turn) {
        if self.has_departed || *self.group.departure.borrow() != Departure::Asked {
            return;
        }
        let is_small = self.is_small();
        let follows = !self.is_leader() && self.leader().is_some();
        if is_small && follows && !self.recovery.is_surveying() {
            self.has_departed = true;
            self.say_farewell(self.raft.raft.leader_id, 0, turn);
        } else {
            self.group.departure.send_replace(Departure::Over);
        }
    }

    fn is_small(&self) -> bool {
        self.applied.membership.with(Seat::Voter).count() <= MOST_VOTERS
            || !Rule::FarewellsAreForSmallGroups.holds()
    }

    fn say_farewell(&self, leader: u64, meeting: u64, turn: &mut Turn) {
        self.send(leader, Body::Farewell { term: self.raft.raft.term, meeting }, turn);
    }

    pub(super) fn take_farewell(&mut self, id: u64, term: u64, meeting: u64, turn: &mut Turn) {
        let is_small = self.is_small();
        let (peer, may_take) = (&self.peers[&id], self.is_leader() && term == self.raft.raft.term);
        let may_be_old = meeting != peer.meeting && Rule::FarewellsEchoTheLatestMeeting.holds();
        if is_small && may_take && may_be_old {
            return self.send(id, Body::Echo(Some(peer.meeting)), turn);
        }
        if is_small && may_take {
            self.farewells.0.entry(id).insert_entry(Farewell { boot: peer.boot, heir: None });
        }
        self.send(id, Body::Echo(None), turn);
    }

    pub(super) fn take_echo(&mut self, leader: u64, meeting: Option<u64>, turn: &mut Turn) {
        match meeting {
            _ if !self.has_departed => {}
            Some(meeting) => self.say_farewell(leader, meeting, turn),
            None => _ = self.group.departure.send_replace(Departure::Over),
        }
    }
}
