//! How frames get from a node's parent into its timeline, and on to its children.
//!
//! Invariant: they are applied in order, and only those that were made from this node's own state.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::Instant;
use tributary_host::Address;
use tributary_replica::Postmark;

use super::{Core, Node};
use crate::lease::motion;
use crate::relay::messages::Down;
use crate::relay::{Bundle, CUT_OFF};
use crate::state::State;
use crate::timeline::{Frames, Timeline};
use crate::{Epoch, Frame};

/// Frames that arrive ahead of a gap are kept, up to this many.
const MAX_EARLY: usize = 64;
/// After catching up by more frames than this, children are left to fetch what they lack.
const MAX_FORWARDED: usize = 16;

/// Epochs that another node has and this one lacks.
#[derive(Clone)]
pub(crate) struct Gap {
    pub peer: Address,
    pub through: Epoch,
    pub(super) since: Instant,
}

impl Gap {
    /// Whether this is more than a frame that is still on its way.
    pub fn is_old(&self) -> bool {
        self.since.elapsed() > CUT_OFF / 2
    }
}

impl Node {
    pub(super) fn on_down(&self, from: &Address, down: Down) {
        self.act(|core, now| {
            let theirs = Postmark { time: down.newest.0, history: down.history };
            if down.newest <= self.newest.get()
                && !self.timeline.read().state().descends_from(theirs)
            {
                return self.fork_found.notify_one();
            }
            let fresh = core.relay.hear(&down, now);
            self.receive(core, down.frames, fresh, now);
            if let Some(epoch) = down.motion.filter(|it| *it > core.relay.pulse().settled)
                && down.pulse.term == core.relay.pulse().term
                && motion::second(self, from, epoch)
            {
                core.relay.second(epoch, now);
            }
            if !core.relay.expects(self.newest.get().next(), down.from, &down.in_transit) {
                self.note_gap(core, from, down.newest, now);
            }
        });
    }

    /// Takes frames that were fetched to fill a gap.
    pub fn fill(&self, frames: Frames) {
        self.act(|core, now| self.receive(core, frames.into(), false, now));
    }

    pub(super) fn note_gap(&self, core: &mut Core, peer: &Address, through: Epoch, now: Instant) {
        if through > self.newest.get() && core.gap.as_ref().is_none_or(|it| it.through <= through) {
            let since = core.gap.as_ref().map_or(now, |gap| gap.since);
            core.gap = Some(Gap { peer: peer.clone(), through, since });
            self.gap_found.notify_one();
        }
    }

    pub(super) fn receive(&self, core: &mut Core, bundle: Bundle, new_pulse: bool, now: Instant) {
        let mut applied = Vec::new();
        for frame in bundle.frames() {
            core.early.insert(frame.epoch, frame.clone());
            self.apply_early(core, &mut applied, now);
            if core.early.len() > MAX_EARLY {
                core.early.pop_first();
            }
        }
        if new_pulse || !applied.is_empty() {
            self.pass_on(core, applied, bundle, now);
        }
    }

    fn apply_early(&self, core: &mut Core, applied: &mut Frames, now: Instant) {
        while let Some(next) = core.early.first_entry() {
            let wanted = self.newest.get().next();
            if *next.key() > wanted {
                return;
            }
            let frame = next.remove();
            if frame.epoch < wanted {
                continue;
            }
            if !self.timeline.read().state().leads_to(&frame) {
                return self.turn_down(core);
            }
            self.apply(core, &frame, now);
            applied.push(frame);
        }
    }

    /// Whoever made this node think that it had a gap is of another history.
    fn turn_down(&self, core: &mut Core) {
        core.gap = None;
        self.fork_found.notify_one();
    }

    fn pass_on(&self, core: &mut Core, mut frames: Frames, received: Bundle, now: Instant) {
        core.gap.take_if(|gap| gap.through <= self.newest.get());
        frames.drain(..frames.len().saturating_sub(MAX_FORWARDED));
        core.relay.advance(self.timeline.read().state(), received.of(frames), now);
    }

    fn apply(&self, core: &Core, frame: &Arc<Frame>, now: Instant) {
        self.touched.note(frame, now);
        let mut timeline = self.timeline.write();
        timeline.push(frame, now);
        self.sequencer.witness.note(timeline.state());
        timeline.trim(self.settled.get(), core.relay.done(), &self.config);
        drop(timeline);
        if frame.is_memorable() {
            self.memorable.notify_one();
        }
        self.announce_newest();
        self.epochs.increment();
        self.notices.add(frame.digest.notices() as u64);
        for decision in &frame.decisions {
            if let Some(waiter) = self.undecided.lock().remove(&decision.transaction.write()) {
                _ = waiter.send(decision.outcome(frame.epoch));
            }
        }
        let lines = frame.shards().filter_map(|shard| core.lines.get(&shard)?.upgrade());
        lines.for_each(|line| line.wake());
    }

    fn announce_newest(&self) {
        let timeline = self.timeline.read();
        let state = timeline.state();
        let old = self.schema.current.load();
        self.revocations.note(&old.catalog, &state.schema.catalog, &state.membership);
        self.replaced.note(&old, &state.schema);
        let changed = (self.membership.set(&state.membership), self.schema.set(&state.schema));
        self.catalog_version.store(state.schema.catalog.version, Ordering::Release);
        self.newest.raise(state.epoch);
        drop(timeline);
        if changed.0 {
            self.host.set_apart(self.config.is_large(&self.membership.current.load()));
            self.membership.notify();
        }
        if changed.1 {
            self.schema.notify();
        }
    }

    /// Skips to a later state. Whoever follows the frames finds the next one gone, and whoever
    /// waits for a transaction is told that its outcome may have been among them.
    pub fn resume(&self, state: State) {
        self.act(|core, now| {
            let epoch = state.epoch;
            if epoch <= self.newest.get() {
                return;
            }
            if !state.descends_from(self.timeline.read().state().postmark()) {
                return self.turn_down(core);
            }
            self.sequencer.witness.note(&state);
            tracing::warn!(from = self.newest.get().0, to = epoch.0, "skipping epochs");
            self.touched.skip_to(epoch);
            *self.timeline.write() = Timeline::new(state);
            self.memorable.notify_one();
            self.announce_newest();
            self.raise_floor(epoch);
            self.undecided.lock().clear();
            core.lines().for_each(|line| line.wake());
            let mut applied = Vec::new();
            self.apply_early(core, &mut applied, now);
            self.pass_on(core, applied, Bundle::default(), now);
        });
    }
}
