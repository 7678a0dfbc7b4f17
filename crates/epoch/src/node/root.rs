//! What a node does only while it leads the sequencer, and so is the root of the tree.
//!
//! Invariant: the tree is told that an epoch has settled only once a majority of the voters know of it, and its
//! [time](crate::schedule) has come.

use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use tokio::time::Instant;
use tributary_host::{Address, Bug};

use super::{Core, Node};
use crate::lease::bars::Bars;
use crate::lease::holders::{self, Holders};
use crate::lease::motion;
use crate::lease::register::{Note, Roll};
use crate::sequencer::local::Local;
use crate::timeline::Timeline;
use crate::{ClusterTime, Epoch, Frame, NodeId};

impl Node {
    /// For the root. `news` is what the voters were last meant to be told.
    pub(super) fn settle(&self, core: &mut Core, news: Option<holders::News>, now: Instant) {
        let Core { relay, holders: Some(holders), release, .. } = core else { return };
        let (shown, timeline) = (holders.settle(now), self.timeline.read());
        self.stopwatch.lock().note_shown(shown, &timeline, &self.waits, now);
        let membership = self.membership.current.load();
        if self.host.has_bug(Bug::LeaseForgottenWithNode) {
            holders.keep_only(|node| membership.node(node).is_some());
        }
        let patience = holders::patience(&membership, relay.is_busy());
        let arrival = |epoch| timeline.arrival(epoch);
        let struck = holders.strike_off(&membership, arrival, (patience, relay.has_words()), now);
        drop(timeline);
        if self.host.has_bug(Bug::BarredLeaseNotWaitedOut) {
            holders.forget_barred();
        }
        for node in struck {
            tracing::info!(node = node.0, "ending a lease, so that writes go on without the node");
            self.struck_off.increment();
        }
        let (mut timetable, clock) = (self.timetable.lock(), self.host.boot_clock());
        timetable.add(shown, clock, &self.host);
        let timely = timetable.timely(clock);
        *release = timetable.next(clock).map(|left| now + left);
        if timetable.set_voters(relay.has_words().then(|| holders.voters())) {
            self.promises_wanted.notify_one();
        }
        drop(timetable);
        holders.tell_voters(|epoch, voters| {
            // Whoever seconds a motion takes its epoch to have settled.
            let is_made = epoch <= timely
                && motion::suits(self, voters)
                && relay.can_move(voters)
                && motion::make(self, epoch, voters);
            if is_made {
                relay.make_motion(epoch, voters, now);
            }
            is_made
        });
        relay.settle(holders.agreed().min(timely), now);
        if Some(holders.news()) != news {
            self.roll_changed.notify_one();
        }
        self.flush(core, now);
    }

    /// How many nodes are [barred](crate::lease::bars), if this one is the root.
    pub fn barred(&self) -> Option<usize> {
        let core = self.core.lock();
        core.holders.as_ref().filter(|_| core.relay.is_leading()).map(Holders::barred)
    }

    /// What the root tells the voters, and when it should next do so.
    pub fn roll(&self) -> Option<(Roll, Instant)> {
        self.act(|_, _| ());
        let core = self.core.lock();
        let holders = core.holders.as_ref().filter(|_| core.relay.is_leading())?;
        let left = self.timetable.lock().ready(self.host.boot_clock()).left;
        let mut roll = holders.roll(self.newest.get(), &self.membership.current.load(), left);
        if self.host.has_bug(Bug::LeaseFromReleased) {
            roll.floor = core.relay.pulse().settled;
        }
        Some((roll, holders.next_call(Instant::now())))
    }

    pub fn take_note(&self, voter: Address, roll: &Roll, note: Note) {
        self.act(|core, now| {
            let Some(holders) = &mut core.holders else { return };
            // Every voter hears every plea, so the root's own word will do.
            if voter == *self.host.address() {
                self.sequencer.take_aside(&note.aside, now);
            }
            holders.take_note(voter, roll, note, now);
        });
    }
}

impl Local for Node {
    fn steady_clock(&self) -> (u64, ClusterTime) {
        Node::steady_clock(self)
    }

    fn id(&self) -> NodeId {
        self.id
    }

    fn timeline(&self) -> RwLockReadGuard<'_, Timeline> {
        self.timeline.read()
    }

    fn clock(&self) -> ClusterTime {
        Node::clock(self)
    }

    fn is_cut_off(&self) -> bool {
        Node::is_cut_off(self)
    }

    fn lead(
        &self,
        (term, newest): (u64, Epoch),
        clock: ClusterTime,
        everywhere: Epoch,
        voters: Vec<Address>,
    ) {
        self.act(|core, now| {
            if core.relay.lead(term, clock, everywhere, now) {
                let (last, membership) = (core.holders.as_ref(), self.membership.current.load());
                let settled = core.relay.pulse().settled;
                self.timetable.lock().begin((term, newest), settled);
                let bars =
                    Bars::new(&self.config, self.sequencer.noted_holders(), &membership, now);
                let holders = Holders::new((term, newest), settled, (last, bars), &membership, now);
                let holders = core.holders.insert(holders);
                if self.host.has_bug(Bug::NewRootIgnoresLeases) {
                    holders.keep_only(|_| false);
                }
                if self.host.has_bug(Bug::NewRootTrustsBars) && holders.barred() > 0 {
                    holders.keep_only(|node| membership.node(node).is_some());
                }
            }
            if let Some(holders) = &mut core.holders {
                holders.follow_voters(voters);
            }
            self.note_gap(core, self.host.address(), newest, now);
        });
    }

    fn resign(&self) {
        self.act(|core, now| core.relay.resign(now));
    }

    fn publish(&self, frame: Arc<Frame>) {
        self.act(|core, now| {
            let epoch = frame.epoch;
            self.receive(core, vec![frame].into(), false, now);
            self.note_gap(core, self.host.address(), epoch, now);
        });
    }
}
