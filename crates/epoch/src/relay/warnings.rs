//! The root's last word on what has settled, and a node's answer when it is [warned](super::absences).

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Address;

use super::absences::Waits;
use super::laggards::LONGEST_BATCH;
use super::messages::{Account, Pledge, Up, Warning};
use super::pace::{self, NOISE};
use super::{Bundle, HEARTBEAT, Output, Relay};
use crate::NodeId;

/// Why a node trails although it is not slow.
pub(super) struct Warned {
    /// It trails until then, and stops once a later question has been answered.
    pub until: Instant,
    /// Until then the root may be counting on that.
    pledged_until: Instant,
    /// The latest root to have warned it, by its term.
    root: Option<(u64, NodeId)>,
    /// A node that has a link to both.
    go_between: Option<Address>,
}

impl Relay {
    /// Lets the epoch of `account` settle, unless a node that is missing from it is still waited for.
    pub(super) fn settle(&mut self, account: &Account, now: Instant) {
        let (round_trip, old) = (self.children.round_trip(), self.pulse);
        let full = self.patience().max(round_trip);
        let waits = Waits { full, brief: (2 * round_trip).clamp(NOISE.min(full), full) };
        self.absences.call_roll((self.me, &self.membership), account, full, now);
        for (node, is_suspect) in self.absences.warn((old.settled, account.done), waits, now) {
            self.send_warning(node, is_suspect, account, now);
            if !self.absences.is_returning(node) {
                self.laggards.time(node, account.done, now);
            }
        }
        let paced = self.laggards.paced(account, &self.membership, now);
        let is_paced = self.laggards.is_pace_set(now) || self.burden > old.settled;
        (self.pulse.is_paced, self.reviewed) = (is_paced, now);
        if self.absences.is_anyone_awaited(now) {
            return;
        }
        self.pulse.settled = old.settled.max(paced);
        if self.absences.is_unanimous(now) {
            self.pulse.unanimous = old.unanimous.max(account.done.min(self.pulse.settled));
        }
        if self.pulse != old {
            self.send_down(Bundle::default(), now);
        }
    }

    fn send_warning(&mut self, to: NodeId, is_suspect: bool, account: &Account, now: Instant) {
        // Long enough for a pledge to come back over the slowest link, and for a warning to be lost.
        let lasts = self.longest_silence() + pace::SLACK * self.children.round_trip();
        let (term, root, sent) = (self.pulse.term, self.me, self.children.stamp(now));
        let warning = Warning { to, term, root, sent, lasts };
        let live = self.membership.live_nodes().iter().copied();
        let others =
            live.filter(|it| account.covers.contains(*it) && !self.membership.is_slow(*it));
        let go_between = others.cycle().nth(to.0 as usize).filter(|_| is_suspect);
        let addresses =
            [to].into_iter().chain(go_between).filter_map(|it| self.membership.address(it));
        self.outputs.extend(addresses.map(|it| Output::Warning(it.clone(), warning)));
    }

    pub(super) fn take_pledge(&mut self, pledge: Pledge, now: Instant) {
        if self.leading && pledge.term == self.pulse.term {
            let left = pledge.until.since(self.children.stamp(now));
            self.absences.take_pledge(pledge.from, now + left, now);
            self.laggards.note_progress(pledge.from, pledge.newest, now);
        }
    }

    /// Tells the root that this node still runs, in case it is the one that [sets the pace](super::laggards).
    pub(super) fn call_out(&mut self, now: Instant) {
        let is_held_up = (2 * HEARTBEAT..LONGEST_BATCH).contains(&self.silence(now));
        if self.pulse.is_paced && is_held_up && !self.leading {
            let root = self.membership.address(self.pulse.root);
            self.outputs.extend(root.map(|root| Output::Up(root.clone(), Up::Call(self.me))));
        }
    }

    /// Takes a warning for this node, or passes on one for another.
    pub fn heed(&mut self, from: &Address, warning: Warning, now: Instant) {
        let Warning { to, term, root, sent, lasts } = warning;
        let address = |node| self.membership.address(node).cloned();
        if to != self.me {
            let is_from_root = address(root).as_ref() == Some(from);
            let next = address(to).filter(|_| is_from_root);
            return self.outputs.extend(next.map(|it| Output::Warning(it, warning)));
        }
        let Some(root_address) = address(root).filter(|_| term >= self.pulse.term) else { return };
        let warned = self.trail_for(lasts, now);
        warned.pledged_until = warned.pledged_until.max(now + lasts);
        warned.root = warned.root.max(Some((term, root)));
        if *from != root_address {
            warned.go_between = Some(from.clone());
        }
        let pledge = Pledge { from: to, term, until: sent.plus(lasts), newest: self.newest };
        self.outputs.push(Output::Up(root_address, Up::Pledge(pledge)));
    }

    pub(super) fn trail_for(&mut self, time: Duration, now: Instant) -> &mut Warned {
        let warned = self.warned.get_or_insert(Warned {
            until: now,
            pledged_until: now,
            root: None,
            go_between: None,
        });
        warned.until = warned.until.max(now + time);
        warned
    }

    /// Whether epochs may settle that this node has not heard of. The root hears first, but one that is
    /// new may have been left behind by the last.
    pub fn is_trailing(&self) -> bool {
        match self.leading {
            true => self.newest < self.inherited,
            false => self.is_slow() || self.warned.is_some(),
        }
    }

    /// Whether what it sends has lately reached the root. It may hear the root even if not.
    pub(super) fn is_heard(&self, now: Instant) -> bool {
        self.leading || now < self.heard + self.longest_silence()
    }

    /// Whether it trails, and has a sign of a root that it could ask. With none it is cut off, or no
    /// epochs are being made, and it answers from the past.
    pub fn must_ask(&self, now: Instant) -> bool {
        let is_pledged = self.warned.as_ref().is_some_and(|warned| now < warned.pledged_until);
        self.is_trailing() && (is_pledged || self.is_heard(now))
    }

    /// Whether one more answer would end its trailing.
    pub fn is_nearly_back(&self, now: Instant) -> bool {
        self.must_ask(now) && self.warned.as_ref().is_some_and(|warned| warned.until <= now)
    }

    /// The floor has been raised to the answer of a question that was sent at `asked`. If the pledges
    /// had run out by then, that covers all that settled on the strength of them.
    pub fn answered(&mut self, asked: Instant) {
        self.warned.take_if(|warned| warned.until <= asked);
    }

    /// The root, and the ways round a broken link to it.
    pub fn ways_to_root(&self) -> Vec<Address> {
        let warner = self.warned.as_ref().and_then(|warned| warned.root);
        let root = warner.filter(|it| it.0 > self.pulse.term).map_or(self.pulse.root, |it| it.1);
        let go_between = self.warned.as_ref().and_then(|warned| warned.go_between.as_ref());
        let ways = [self.membership.address(root), go_between, self.parent().map(|it| it.1)];
        ways.into_iter().flatten().cloned().collect()
    }
}
