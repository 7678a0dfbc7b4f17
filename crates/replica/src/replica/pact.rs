//! How two of three voters, while the third is silent, prepare for either to crash.
//!
//! A survey has to ask the third, since a forgotten boot may have committed entries with it alone. So
//! each of the two gives the other a *pledge*: to deal with no other voter until it has *withdrawn* that.
//! Whatever it promises meanwhile is in its partner's term and log, and the partner *vouches* for its
//! next boot, whatever disk that has, as after a [farewell](super::farewell).
//!
//! A pledge is withdrawn when the third is heard again. The partner confirms that, or, since it may be
//! the one that is silent now, the [notary](crate::notary) records it. So the partner vouches only
//! - once the notary, asked after the new boot was met, knows of no withdrawal;
//! - for the first new boot that it meets, since that one has pledged nothing;
//! - if it has taken no entries from the third, which could have been a barrier for a boot unknown to it; and
//! - if its log has no later change of seats, which ends a pledge without a word.
//!
//! Invariant: no committed entry is given up. All of this is only in memory.

use raft::GetEntriesContext;
use raft::eraftpb::{EntryType, MessageType};
use tokio::sync::oneshot;
use tributary_host::Bug;

use super::{LEASE_TICKS, Replica};
use crate::EntryId;
use crate::driver::Turn;
use crate::membership::{Seat, raft_id};
use crate::notary::Errand;
use crate::wire::{Body, Parley, Terms};

/// What this replica has pledged, and what it has been pledged.
#[derive(Default)]
pub struct Pact {
    given: Option<Given>,
    held: Option<Held>,
    /// The last leader that it followed.
    led_by: u64,
    /// A peer that has been given up, and not heard since.
    lost: Option<u64>,
    /// The last tick in which it pledged early.
    hastened_at: Option<u64>,
}

struct Given {
    partner: u64,
    /// The entry of the seats under which it holds.
    seating: EntryId,
    /// The partner's meeting with this boot, and where our log ended when we learnt of that.
    meeting: (u64, EntryId),
    /// The last tick at which we led, or the partner pledged too.
    shared_at: u64,
    withdrawal: Option<Withdrawal>,
}

struct Withdrawal {
    nonce: u64,
    recorded: Option<oneshot::Receiver<bool>>,
}

struct Held {
    giver: u64,
    boot: u64,
    terms: Terms,
    /// The first other boot of the giver to be heard from since.
    heir: Option<u64>,
    inquiry: Option<oneshot::Receiver<bool>>,
    /// The notary knows of no withdrawal.
    stands: bool,
}

fn is_affirmed(answer: &mut Option<oneshot::Receiver<bool>>) -> bool {
    answer.as_mut().is_some_and(|it| it.try_recv() == Ok(true))
}

impl Pact {
    /// Notes that entries or a snapshot are being taken from this leader.
    pub fn follow(&mut self, leader: u64) {
        self.held.take_if(|held| held.giver != leader);
        self.led_by = leader;
    }

    /// Notes that the [lookout](crate::lookout) has given up a peer.
    pub fn lose(&mut self, peer: u64) {
        self.lost = Some(peer);
    }
}

impl Replica {
    /// A leader pledges once the third voter has missed a heartbeat. Whatever may be lost is said again.
    pub(super) fn tick_pact(&mut self, turn: &mut Turn) {
        let (now, leads) = (self.now, self.is_leader());
        let answers = |id: &u64| self.peers.get(id).is_some_and(|it| it.in_touch(now, 1));
        let is_led = answers(&self.raft.raft.leader_id);
        if leads
            && let Some([one, other]) = self.other_voters()
            && answers(&one) != answers(&other)
        {
            self.give_pledge(if answers(&one) { one } else { other });
        }
        let node = self.node.clone();
        let Some(given) = self.pledge() else { return };
        if let Some(withdrawal @ Withdrawal { recorded: None, .. }) = &mut given.withdrawal {
            withdrawal.recorded = node.notary.ask(Errand::Withdraw);
        }
        if leads {
            given.shared_at = now;
        } else if is_led && now > given.shared_at + LEASE_TICKS as u64 {
            // The leader has no more use for it, and it would hold up the next election.
            self.withdraw(turn);
        }
        self.parley(turn);
    }

    /// One that knows the third to be lost does not wait for a tick, by when writes would have resumed.
    /// It does so once in a tick, or late withdrawals and new pledges could answer each other for ever.
    fn pledge_early(&mut self, partner: u64, turn: &mut Turn) {
        let is_silent = |id: &u64| self.peers.get(id).is_some_and(|it| !it.in_touch(self.now, 1));
        let lost = [self.pact.lost, Some(self.pact.led_by).filter(is_silent)];
        if lost.into_iter().flatten().any(|it| self.is_other_voter(it))
            && self.is_other_voter(partner)
            && self.pact.hastened_at != Some(self.now)
        {
            self.give_pledge(partner);
            if self.pact.given.is_some() {
                self.pact.hastened_at = Some(self.now);
            }
            self.parley(turn);
        }
    }

    fn other_voters(&self) -> Option<[u64; 2]> {
        let seating = &self.applied.membership;
        let mut others = seating.with(Seat::Voter).filter(|it| *it != self.address()).map(raft_id);
        let two = [others.next()?, others.next()?];
        (others.next().is_none() && seating.is_voter(self.address())).then_some(two)
    }

    /// Only a boot that has recovered speaks for the earlier ones. The urgent group is the notary's own,
    /// and could not record a withdrawal while it waited for that.
    fn give_pledge(&mut self, partner: u64) {
        let may_pledge =
            self.recovery.is_over() && !self.has_departed && self.node.notary.is_open();
        if may_pledge
            && !self.group.urgent
            && self.other_voters().is_some()
            && self.pledge().is_none()
        {
            let (seating, meeting) = (self.applied.membership.entry, (0, self.last_entry()));
            let (shared_at, withdrawal) = (self.now, None);
            self.pact.given = Some(Given { partner, seating, meeting, shared_at, withdrawal });
        }
    }

    /// The one that still binds us.
    fn pledge(&mut self) -> Option<&mut Given> {
        self.pact.given.take_if(|given| {
            given.seating != self.applied.membership.entry
                || given.withdrawal.as_mut().is_some_and(|it| is_affirmed(&mut it.recorded))
        });
        self.pact.given.as_mut()
    }

    /// Whether our pledge keeps such a message from Raft. A learner's answers count toward nothing.
    pub(super) fn is_pledged_against(&mut self, from: u64, kind: MessageType) -> bool {
        let is_answer =
            matches!(kind, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse);
        self.pledge().is_some_and(|given| given.partner != from)
            && (!is_answer || self.is_other_voter(from))
            && !self.node.host.has_bug(Bug::PledgeNotKept)
    }

    /// The same, and if so the pledge is withdrawn. The sender may lead under seats that we have yet to hear of.
    pub(super) fn turns_away(&mut self, from: u64, kind: MessageType, turn: &mut Turn) -> bool {
        self.is_pledged_against(from, kind).then(|| self.withdraw(turn)).is_some()
    }

    fn is_other_voter(&self, id: u64) -> bool {
        self.other_voters().is_some_and(|voters| voters.contains(&id))
    }

    /// Notes that a peer was heard from, in the boot that [`Replica::peers`] now has.
    pub(super) fn heed_pact(&mut self, id: u64, turn: &mut Turn) {
        if self.pledge().is_some_and(|given| given.partner != id) && self.is_other_voter(id) {
            self.withdraw(turn);
        }
        self.pact.lost.take_if(|lost| *lost == id);
        if self.is_leader() && self.pact.given.is_none() {
            self.pledge_early(id, turn);
        }
        let Some(held) = self.pact.held.as_mut().filter(|held| held.giver == id) else { return };
        let (peer, node) = (&self.peers[&id], &self.node);
        if held.boot == peer.boot || held.heir == Some(peer.boot) {
            return;
        }
        if held.heir.replace(peer.boot).is_none() || node.host.has_bug(Bug::PledgeOutlivesHeir) {
            held.inquiry = node.notary.ask(Errand::Stands(peer.address.clone(), held.terms.time));
        } else {
            self.pact.held = None;
        }
    }

    fn withdraw(&mut self, turn: &mut Turn) {
        let host = &self.node.host;
        if let Some(given @ Given { withdrawal: None, .. }) = &mut self.pact.given
            && !host.has_bug(Bug::PledgeNotKept)
        {
            given.withdrawal = Some(Withdrawal { nonce: host.random(), recorded: None });
            self.parley(turn);
        }
    }

    /// No terms are sent once a withdrawal has begun, so the notary records that later than all their times.
    fn parley(&mut self, turn: &mut Turn) {
        let (term, time) = (self.raft.raft.term, self.node.notes.postmark().time);
        let Some(given) = self.pledge() else { return };
        let (partner, seating, (meeting, last)) = (given.partner, given.seating, given.meeting);
        let parley = match &given.withdrawal {
            Some(withdrawal) => Parley::Withdraw(withdrawal.nonce),
            None => Parley::Pledge(Terms { seating, term, last, meeting, time }),
        };
        self.send(partner, Body::Pact(parley), turn);
    }

    pub(super) fn take_parley(&mut self, from: u64, parley: Parley, turn: &mut Turn) {
        let last = self.last_entry();
        let given = self.pledge().filter(|given| given.partner == from);
        match (parley, given) {
            (Parley::Pledge(terms), _) => self.take_pledge(from, terms, turn),
            (Parley::Meeting(meeting), Some(given)) if given.meeting.0 != meeting => {
                given.meeting = (meeting, last);
                self.parley(turn);
            }
            (Parley::Withdraw(nonce), given) => {
                if given.is_some() {
                    self.withdraw(turn);
                }
                self.pact.held.take_if(|held| held.giver == from);
                // Its terms may still be in the network.
                self.meetings += 1;
                self.peers.entry(from).and_modify(|peer| peer.meeting = self.meetings);
                self.send(from, Body::Pact(Parley::Withdrawn(nonce)), turn);
            }
            (Parley::Withdrawn(nonce), Some(Given { withdrawal: Some(it), .. }))
                if it.nonce == nonce =>
            {
                self.pact.given = None;
            }
            (Parley::Meeting(_) | Parley::Withdrawn(_), _) => {}
        }
    }

    /// Terms that were long in the network could be from before another boot. So they must name our latest
    /// meeting, and a term in which one of us two leads: we have then taken nothing from the third since.
    fn take_pledge(&mut self, giver: u64, terms: Terms, turn: &mut Turn) {
        let (peer, follows, now) =
            (&self.peers[&giver], self.raft.raft.leader_id == giver, self.now);
        if terms.term != self.raft.raft.term || !(follows || self.is_leader()) {
            return;
        }
        if terms.meeting == peer.meeting {
            let (boot, heir, inquiry) = (peer.boot, None, None);
            self.pact.held = Some(Held { giver, boot, terms, heir, inquiry, stands: false });
        } else {
            self.send(giver, Body::Pact(Parley::Meeting(peer.meeting)), turn);
        }
        match self.pledge() {
            Some(given) if given.partner == giver => given.shared_at = now,
            None if follows => {
                self.give_pledge(giver);
                self.parley(turn);
            }
            _ => {}
        }
    }

    /// Whether a pledge shows that the earlier boots of a peer promised nothing beyond our term and log.
    pub(super) fn vouches_by_pact(&mut self, id: u64) -> bool {
        let (boot, last) = (self.peers.get(&id).map(|peer| peer.boot), self.last_entry());
        let Some(held) = &mut self.pact.held else { return false };
        held.stands |=
            is_affirmed(&mut held.inquiry) || self.node.host.has_bug(Bug::NotaryNotAsked);
        held.stands
            && (held.giver, held.heir) == (id, boot)
            && held.terms.last <= last
            && held.terms.seating == self.applied.membership.entry
            && self.recovery.is_over()
            && !self.may_have_logged_other_seats()
    }

    fn may_have_logged_other_seats(&self) -> bool {
        let (log, next) = (&self.raft.raft.raft_log, self.applied.entry.index + 1);
        let unapplied = log.entries(next, None, GetEntriesContext::empty(false));
        !unapplied.is_ok_and(|it| it.iter().all(|it| it.entry_type == EntryType::EntryNormal))
    }
}
