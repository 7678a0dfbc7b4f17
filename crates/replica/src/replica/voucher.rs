//! How a replica whose process has ended, on a machine that has not, does without one member's report.
//!
//! It has to prove two things. That its disk has all that its last boot wrote is shown by a *keepsake*, which the
//! [log](crate::Log::keepsake) has in the machine's memory, where no copy of a disk takes it along. That no boot has
//! run since, on another disk or machine, is shown by the *vouchers* in that keepsake.
//!
//! A peer issues a new voucher whenever it hears of another boot of ours, and *honours* the last one for only that boot. A boot in between could have recovered
//! - by a survey, which every peer hears; or
//! - by a barrier. That entry names its boot, so a majority hears, and we need the vouchers of all voters but one; or
//! - by a [farewell](super::farewell) or a [pledge](super::pact), which only its holder hears. So giving either gives up all others' vouchers; or
//! - among other seats, where other peers hear. So a change of seats voids them.
//!
//! Invariant: only a boot that has recovered adds vouchers, and a keepsake is updated before anything that it records is
//! told to a peer. `journal/models/vouchers.py` checks these rules.

use std::collections::BTreeMap;

use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};
use tributary_host::Bug;

use super::{Peer, Replica, SILENCE_TICKS};
use crate::driver::Turn;
use crate::membership::{Seat, raft_id};
use crate::recovery::{Voucher, Vouchers};
use crate::shared::Node;
use crate::wire::Body;
use crate::{EntryId, GroupId, format};

/// A peer that has not answered is asked again so seldom, since it may be dead.
const ASKING_TICKS: u64 = 5;

/// What a replica leaves for its next boot on this machine.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keepsake {
    /// Our vouchers, by the Raft id of their issuer.
    held: BTreeMap<u64, Voucher>,
    /// The entry of the seats under which they count.
    seating: EntryId,
    /// For each peer, the boot that we last heard of, and what we tell that one.
    issued: BTreeMap<u64, (u64, Vouchers)>,
}

impl Keepsake {
    /// After an accepted loss, nothing that was promised before it holds.
    pub fn inherit(node: &Node, group: GroupId, is_log_whole: bool) -> Self {
        let left = node.log.keepsake(group).filter(|_| is_log_whole && !node.options.accepts_loss);
        let inherited = left.and_then(|it| format::decode(&it).ok()).unwrap_or_default();
        node.log.set_keepsake(group, Some(format::encode(&inherited)));
        inherited
    }
}

/// What a barrier for this boot of this peer carries.
pub fn name_of_boot(id: u64, boot: u64) -> Vec<u8> {
    format::encode(&(id, boot))
}

impl Replica {
    fn edit_keepsake(&mut self, edit: impl FnOnce(&mut Keepsake)) {
        edit(&mut self.keepsake);
        self.node.log.set_keepsake(self.group.id, Some(format::encode(&self.keepsake)));
    }

    /// A boot may be heard of late, after its successor. That only voids a voucher, so the peer is sent the new one.
    pub(super) fn hear_of_boot(&mut self, id: u64, boot: u64) {
        let last = self.keepsake.issued.get(&id).copied();
        if id == self.raft.raft.id || last.is_some_and(|(known, _)| known == boot) {
            return;
        }
        let honoured = last.map(|(_, it)| it.issued);
        let number = honoured.map_or(0, |it| it.number + 1);
        let reissued = honoured.filter(|_| self.node.host.has_bug(Bug::VoucherOutlivesNextBoot));
        let issued = reissued.unwrap_or(Voucher { issuer_boot: self.boot, number });
        self.edit_keepsake(|it| _ = it.issued.insert(id, (boot, Vouchers { honoured, issued })));
        if honoured.is_some() && !self.surveyors.contains(&id) {
            self.surveyors.push(id);
        }
    }

    /// For entries that are about to be taken.
    pub(super) fn hear_of_barriers(&mut self, entries: &[Entry]) {
        let is_barrier =
            |it: &&Entry| it.entry_type == EntryType::EntryNormal && !it.context.is_empty();
        for (id, boot) in
            entries.iter().filter(is_barrier).flat_map(|it| format::decode(&it.context))
        {
            if !self.node.host.has_bug(Bug::BarrierNamesNobody) {
                self.hear_of_boot(id, boot);
            }
        }
    }

    /// What a report to the boot that [`Replica::peers`] has is to say.
    pub(super) fn vouchers_for(&self, id: u64) -> Option<Vouchers> {
        let (boot, vouchers) = self.keepsake.issued.get(&id)?;
        (self.peers.get(&id)?.boot == *boot).then_some(*vouchers)
    }

    /// A report brings a voucher, so it surveys those voters from which it has none.
    pub(super) fn tick_vouchers(&mut self, turn: &mut Turn) {
        let seats = &self.recovery.newest;
        let is_due = |peer: &Peer| {
            peer.vouchers.is_none()
                && (peer.in_touch(self.now, 1) || self.now.is_multiple_of(ASKING_TICKS))
        };
        for id in seats.with(Seat::Voter).map(raft_id) {
            if self.recovery.is_over() && self.peers.get(&id).is_some_and(is_due) {
                self.send(id, Body::Survey(seats.clone()), turn);
            }
        }
        self.keep_vouchers();
    }

    /// Keeps those that the other voters have issued to this boot.
    pub(super) fn keep_vouchers(&mut self) {
        let is_hasty =
            self.node.host.has_bug(Bug::VouchersBeforeRecovery) && self.now > SILENCE_TICKS;
        if self.has_departed || !self.recovery.is_over() && !is_hasty {
            return;
        }
        let (partner, seats) = (self.partner(), &self.recovery.newest);
        let voters =
            seats.with(Seat::Voter).map(raft_id).filter(|id| partner.is_none_or(|it| it == *id));
        let voucher = |id| {
            // One that has not heard of this boot still honours what it issued to an earlier one.
            let inherited =
                self.keepsake.held.get(&id).filter(|_| self.keepsake.seating == seats.entry);
            Some((id, self.peers.get(&id)?.vouchers.map(|it| it.issued).or(inherited.copied())?))
        };
        let (seating, held) = (seats.entry, BTreeMap::from_iter(voters.filter_map(voucher)));
        if (seating, &held) != (self.keepsake.seating, &self.keepsake.held) {
            self.edit_keepsake(|it| (it.seating, it.held) = (seating, held));
        }
    }

    /// For before a farewell or a pledge is sent, after which `holder` alone may let a boot recover.
    pub(super) fn give_up_vouchers_but(&mut self, holder: u64) {
        if !self.node.host.has_bug(Bug::VouchersNotGivenUp) {
            self.edit_keepsake(|it| it.held.retain(|issuer, _| *issuer == holder));
        }
    }

    /// Whether this boot has proved that it follows the last one that recovered, on the same log.
    pub(super) fn are_vouchers_honoured(&self) -> bool {
        let (Keepsake { held, seating, .. }, seats) = (&self.keepsake, &self.recovery.newest);
        let honours = |id: &u64| {
            let honoured = self.peers.get(id).and_then(|peer| peer.vouchers?.honoured);
            honoured.is_some_and(|it| held.get(id) == Some(&it))
        };
        let others = seats.with(Seat::Voter).filter(|it| *it != self.address()).map(raft_id);
        let witnesses = others.clone().filter(honours).count();
        witnesses >= others.count().saturating_sub(1).max(1)
            && (*seating == seats.entry || self.node.host.has_bug(Bug::VouchersOutliveSeats))
    }
}
