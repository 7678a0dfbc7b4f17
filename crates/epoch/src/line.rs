//! A shard leader's line to the sequencer.
//!
//! Reports are pipelined: each starts where the last ended, without waiting for a cut. The
//! sequencer takes only those that continue the cut, so a lost one holds up the rest until it is
//! repeated, and one from another leader that gets in first voids them all.
//!
//! Invariant: after [`Outbox::follow`], the reports in flight are a chain that starts at the cut.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::relay::CUT_OFF;
use crate::relay::messages::{Demand, Parcel};
use crate::sequencer::command::ShardReport;
use crate::state::State;
use crate::{Ingestion, Position, Schema, ShardId};

/// Many epochs' worth, so that only a sequencer that has stopped makes a shard wait.
const MAX_IN_FLIGHT: usize = 64;
/// The same in bytes. All that is in flight may have to be sent again.
const MAX_WEIGHT_IN_FLIGHT: usize = 4 << 20;
/// A healthy cluster covers a report well within this, so one that it has not was probably lost.
const REPEAT_AFTER: Duration = Duration::from_millis(100);
/// Repeats slow down to this, so that they do not bury a sequencer that is only busy.
const LONGEST_REPEAT: Duration = Duration::from_millis(800);
/// Each this many bytes in flight put a repeat off by as long again, since they may be on their way still.
const WEIGHT_TO_A_REPEAT: usize = 64 << 10;
/// How soon a new label is passed on, and how soon an old one again, when nobody waits for it.
const LABEL_INTERVAL: Duration = Duration::from_secs(1);
/// Only a new leader of the sequencer needs to hear an unchanged label.
const LABEL_REPEAT: Duration = Duration::from_secs(10);

struct Outbox {
    cut: Position,
    in_flight: VecDeque<Arc<ShardReport>>,
    weight: usize,
    /// Since when the first report in flight has been the first.
    waiting_since: Instant,
    next_repeat: Instant,
    indexes: Vec<Ingestion>,
    indexes_sent: (Vec<Ingestion>, Instant),
    awaited_sent: (Vec<Ingestion>, Instant),
}

impl Outbox {
    fn new(now: Instant) -> Outbox {
        Outbox {
            cut: Position(0),
            in_flight: VecDeque::new(),
            weight: 0,
            waiting_since: now,
            next_repeat: now,
            indexes: Vec::new(),
            indexes_sent: (Vec::new(), now),
            awaited_sent: (Vec::new(), now),
        }
    }

    /// Returns whether reports were voided.
    fn follow(&mut self, cut: Position, now: Instant) -> bool {
        if cut > self.cut {
            self.cut = cut;
            self.start_waiting(now);
        }
        while let Some(covered) = self.in_flight.pop_front_if(|it| it.report.through <= self.cut) {
            self.weight -= covered.report.weight();
        }
        let void = self.in_flight.front().is_some_and(|first| first.report.after != self.cut);
        if void {
            (self.in_flight, self.weight) = (VecDeque::new(), 0);
        }
        void
    }

    fn start_waiting(&mut self, now: Instant) {
        (self.waiting_since, self.next_repeat) = (now, now + REPEAT_AFTER);
    }

    /// Other writes share the link, and would queue behind every copy of a large write's rosters.
    fn repeat_at(&self) -> Instant {
        let passage = REPEAT_AFTER * (self.weight / WEIGHT_TO_A_REPEAT) as u32;
        self.next_repeat + passage.min(LONGEST_REPEAT)
    }

    fn end(&self) -> Position {
        self.in_flight.back().map_or(self.cut, |last| last.report.through)
    }
}

pub(crate) struct Line {
    pub shard: ShardId,
    outbox: Mutex<Outbox>,
    changed: Notify,
    /// The leader's proposals that it has yet to take the answers to.
    unanswered: AtomicUsize,
}

impl Line {
    pub fn new(shard: ShardId, now: Instant) -> Line {
        let outbox = Mutex::new(Outbox::new(now));
        Line { shard, outbox, changed: Notify::new(), unanswered: AtomicUsize::new(0) }
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.load(Ordering::SeqCst)
    }

    /// Returns how many there were before.
    pub fn set_unanswered(&self, count: usize) -> usize {
        self.unanswered.swap(count, Ordering::SeqCst)
    }

    pub fn wake(&self) {
        self.changed.notify_one();
    }

    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    fn outbox(&self, cut: Position, now: Instant) -> MutexGuard<'_, Outbox> {
        let mut outbox = self.outbox.lock();
        if outbox.follow(cut, now) {
            self.wake();
        }
        outbox
    }

    /// Where the next report must start. `None` while too many are in flight.
    pub fn next_after(&self, cut: Position, now: Instant) -> Option<Position> {
        let outbox = self.outbox(cut, now);
        let has_room =
            outbox.in_flight.len() < MAX_IN_FLIGHT && outbox.weight < MAX_WEIGHT_IN_FLIGHT;
        has_room.then(|| outbox.end())
    }

    /// Returns whether the report continues the chain, and is now in flight.
    pub fn extend(&self, cut: Position, report: &Arc<ShardReport>, now: Instant) -> bool {
        let mut outbox = self.outbox(cut, now);
        if report.report.after != outbox.end() {
            self.wake();
            return false;
        }
        if outbox.in_flight.is_empty() {
            outbox.start_waiting(now);
        }
        outbox.weight += report.report.weight();
        outbox.in_flight.push_back(report.clone());
        true
    }

    /// Whether a report has waited a couple of seconds for the cut to move.
    pub fn is_stalled(&self, cut: Position, now: Instant) -> bool {
        let outbox = self.outbox(cut, now);
        !outbox.in_flight.is_empty() && now >= outbox.waiting_since + CUT_OFF
    }

    /// Takes how far each index has got, and returns what is due to be said of that.
    pub fn ingested(&self, indexes: Vec<Ingestion>, schema: &Schema) -> Option<Parcel> {
        let mut outbox = self.outbox.lock();
        outbox.indexes = indexes;
        self.labels(schema, &mut outbox, false, Instant::now())
    }

    /// What is due to be sent again. A report may take `slack` longer than in a small cluster.
    pub fn repeats(
        &self,
        state: &State,
        slack: Duration,
        rerouted: bool,
        now: Instant,
    ) -> Vec<Parcel> {
        let mut outbox = self.outbox(state.position(self.shard), now);
        let mut parcels = Vec::from_iter(self.labels(&state.schema, &mut outbox, rerouted, now));
        if rerouted || now >= outbox.repeat_at() + slack {
            let backoff = (now - outbox.waiting_since) / 2;
            outbox.next_repeat = now + backoff.clamp(REPEAT_AFTER, LONGEST_REPEAT);
            parcels.extend(
                outbox.in_flight.iter().cloned().map(|it| Parcel::Report(it, Demand::default())),
            );
        }
        parcels
    }

    fn labels(
        &self,
        schema: &Schema,
        outbox: &mut Outbox,
        force: bool,
        now: Instant,
    ) -> Option<Parcel> {
        let all = &outbox.indexes;
        let interval = if *all == outbox.indexes_sent.0 { LABEL_REPEAT } else { LABEL_INTERVAL };
        if !all.is_empty() && (force || now >= outbox.indexes_sent.1 + interval) {
            outbox.indexes_sent = (all.clone(), now);
            return Some(Parcel::Ingested(self.shard, all.clone()));
        }
        // Those that are ready to be published go sooner, and without the others.
        let unpublished = schema.sources.iter().filter(|(_, state)| state.published.is_none());
        let ready = unpublished.filter_map(|(source, state)| {
            let index = all.iter().rfind(|index| index.source == *source)?;
            (state.backfilled? <= index.label).then_some(*index)
        });
        let (ready, (sent, at)): (Vec<_>, _) = (ready.collect(), &outbox.awaited_sent);
        let interval = if ready == *sent { REPEAT_AFTER } else { REPEAT_AFTER / 10 };
        if ready.is_empty() || now < *at + interval {
            return None;
        }
        outbox.awaited_sent = (ready.clone(), now);
        Some(Parcel::Ingested(self.shard, ready))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_report_is_repeated_later_but_before_its_shard_stalls() {
        let now = Instant::now();
        let wait = |weight| {
            let mut outbox = Outbox { weight, ..Outbox::new(now) };
            outbox.start_waiting(now);
            outbox.repeat_at() - now
        };
        assert_eq!(wait(10_000), REPEAT_AFTER);
        assert!(wait(1 << 20) >= LONGEST_REPEAT);
        assert!(wait(12 << 20) < CUT_OFF / 2);
    }
}
