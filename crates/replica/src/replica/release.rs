//! When a replica that is no longer wanted may be erased.
//!
//! Whoever stopped wanting it can be behind. A move may be called off after its newcomer has become
//! a voter, and that replica may then hold the only copy left of a write. So it asks the group, and
//! goes on as a member in every way until it has a *release*: a committed entry that is no earlier
//! than the end of its own log, and as of which it has no seat.
//!
//! Voters leave by way of a learner's seat, so that entry was committed by a majority without us,
//! and they hold all that comes before it. Whatever else our log holds is of no later term, so it
//! will never be committed. Both stay true however old the release is, and any member can give one.
//!
//! No replica releases itself, or is released by another that has left. If the members have all lost
//! their disks since, those that left have the only copies. For the same reason, one that missed a
//! [leap](super::fork) is first held against a member's log and the group's [leaps](crate::leaps). After
//! an accepted loss it is released only if those show that it has nothing more.
//!
//! Invariant: a released replica acknowledges nothing more. If a leader with an old goal seats it
//! again, it is only a member that is away.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Acquire;

use tributary_host::Address;

use super::Replica;
use crate::EntryId;
use crate::driver::Turn;
use crate::leaps::{LEAST_LEAP, Leap};
use crate::pedigree::Overlap;
use crate::recovery::Evidence;
use crate::wire::{Body, Envelope, Standing};

impl Replica {
    pub(super) fn seek_release(&mut self, turn: &mut Turn) {
        if !self.group.is_spare() {
            return;
        }
        let mut others = self.holders().unwrap_or_default();
        others.extend(self.recovery.newest.seats.keys().cloned());
        others.remove(self.address());
        let committed = self.irreplaceable_entry();
        others.into_iter().for_each(|other| self.tell(other, Body::Spare(committed), turn));
    }

    /// Our last committed entry, or the zeroth in a group that goes without evidence from elsewhere.
    /// That is the sequencer, whose lost entries are made up for, so that no node need stop for them.
    fn irreplaceable_entry(&self) -> EntryId {
        match self.group.goal.lock().as_ref().map(|it| it.evidence) {
            Some(Evidence::NoVoterWasBlank) => EntryId::default(),
            _ => self.committed_by(u64::MAX).unwrap_or(self.applied.entry),
        }
    }

    pub(super) fn answer_spare(&self, spare: &Address, theirs: EntryId, turn: &mut Turn) {
        let Some(entry) = self.release_for(spare) else { return };
        let mut missed = self.group.leaps.lock().clone();
        missed.retain(|it| it.to.term > theirs.term);
        if let Some(leap) = missed.first().filter(|it| it.to.index <= theirs.index) {
            return self.tell(spare.clone(), Body::Fork(leap.to), turn);
        }
        if theirs.index > 0 && (Leap { from: theirs, to: entry }).is_loss() {
            match missed.into_iter().find(Leap::is_loss) {
                Some(leap) if theirs.term <= leap.from.term => {
                    self.tell(spare.clone(), Body::Leap(leap), turn);
                }
                // It is of another history altogether, or we have yet to apply the leap.
                _ => return,
            }
        }
        let has_leapt = |ours: EntryId| theirs.index > 0 && ours.term >= theirs.term + LEAST_LEAP;
        let answer = match self.committed_by(theirs.index) {
            Some(ours) if has_leapt(ours) => Body::Fork(ours),
            // The leader's log may go back further than ours.
            None if has_leapt(entry) && !self.is_leader() => return,
            _ => Body::Release(entry, self.group.births.lock().clone()),
        };
        self.tell(spare.clone(), answer, turn);
    }

    /// Our last committed entry that is no later than `index`, unless it has been discarded.
    fn committed_by(&self, index: u64) -> Option<EntryId> {
        let log = &self.raft.raft.raft_log;
        let index = Some(index.min(log.committed)).filter(|it| *it >= log.first_index())?;
        Some(EntryId { term: log.term(index).ok()?, index })
    }

    /// The last entry that we know to be committed, if `node` has no seat as of then and we have.
    fn release_for(&self, node: &Address) -> Option<EntryId> {
        let membership = &self.applied.membership;
        // A snapshot's membership takes effect before its entry does.
        let entry = self.applied.entry.max(membership.entry);
        let knows_births = self.group.written.load(Acquire) >= membership.entry.index;
        let is_out = membership.is_logged() && !membership.seats.contains_key(node);
        let is_member = membership.seats.contains_key(self.address());
        (is_out && is_member && knows_births).then_some(entry)
    }

    pub(super) fn take_release(&mut self, entry: EntryId, births: &BTreeSet<EntryId>) {
        if !self.has_stopped
            && entry >= self.last_entry()
            && !self.owes_a_birth(births)
            && self.group.release()
        {
            (self.released, self.release) = (true, entry);
            self.step_down();
        }
    }

    /// For one who need not be a peer, and does not become one.
    fn tell(&self, to: Address, body: Body, turn: &mut Turn) {
        let (group, from_boot, standing) = (self.group.id, self.boot, Standing::Surveying);
        let descent = Some(self.raft.store().descent(Overlap::Nothing));
        turn.send(to, Envelope { group, from_boot, to_boot: 0, standing, descent, body });
    }
}
