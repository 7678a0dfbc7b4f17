//! The parcels that a node keeps back, so that they share messages, and a tick's reports make one epoch.
//!
//! Leaders all propose at the tick, so their reports come in a burst. The root of a small cluster learns how long after the
//! tick that usually ends, and *closes* then, or sooner if it [hears](super::muster) that the reports are all in. That
//! is the cut. A large cluster's root has [its own way](super::closing). Relays have no closing, since a report that
//! missed both theirs and the root's would lose two periods.
//!
//! Invariant: no parcel is kept past the next tick's closing.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Tick;

use super::closing::Closing;
use super::messages::{Hops, Parcel};

/// This many parcels are sent on at once, however recently others were. A tick's reports are not counted.
const MOST_LOOSE: usize = 256;
/// A burst that ends late puts the closing back by one to two steps, each of this share of the period.
const STEP: f64 = 1.0 / 8.0;
/// One that ends in time brings it forward by this share of a step, so about as rarely is one late.
const RARELY: f64 = 1.0 / 16.0;
/// The closing is this much after the usual end, so that reports which come together are not parted.
const MARGIN: f64 = STEP / 8.0;
/// However late reports come, the closing stays clear of the next tick.
const LATEST_END: f64 = 1.0 - 2.0 * STEP;

#[derive(Default)]
struct Batch {
    parcels: Vec<(Hops, Parcel)>,
    due: Option<Instant>,
}

impl Batch {
    fn add(&mut self, parcel: (Hops, Parcel), due: Instant) {
        self.parcels.push(parcel);
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }
}

pub(super) struct Hold {
    /// They wait for the closing.
    reports: Batch,
    /// When the first of those came.
    opened: Option<Instant>,
    /// They go with any message.
    loose: Batch,
    /// How long after a tick its burst has usually ended, as a share of the period.
    usual_end: f64,
    /// The latest tick that has had reports, and when its last one came.
    burst: Option<(Instant, Instant)>,
    /// When reports last left early, since they were said to be all.
    closed: Option<Instant>,
    /// When a report was last given a second closing.
    spared: Option<Instant>,
    deep: Closing,
    /// When parcels last left.
    sent: Option<Instant>,
}

impl Hold {
    pub fn new() -> Hold {
        let (reports, loose) = Default::default();
        Hold {
            reports,
            opened: None,
            loose,
            usual_end: 2.0 * STEP,
            burst: None,
            closed: None,
            spared: None,
            deep: Closing::default(),
            sent: None,
        }
    }

    /// For the root: keeps a report until the closing.
    pub fn add_report(&mut self, report: (Hops, Parcel), tick: Tick, is_large: bool, now: Instant) {
        let due = if is_large { self.deep.add(tick, now) } else { self.flat_closing(tick, now) };
        self.opened.get_or_insert(now);
        self.reports.add(report, due);
    }

    /// Reports that miss it get a second one shortly, unless they are coming at all times.
    fn flat_closing(&mut self, tick: Tick, now: Instant) -> Instant {
        self.time_burst(tick, now);
        let closing = tick.last(now) + tick.period.mul_f64(self.usual_end + MARGIN);
        let is_spared =
            self.usual_end < LATEST_END && self.spared.is_none_or(|spared| spared < tick.last(now));
        let is_open = now <= closing && self.closed.is_none_or(|closed| closed < tick.last(now));
        self.reports.due.unwrap_or_else(|| match is_open {
            true => closing,
            false if is_spared => *self.spared.insert(now) + tick.period.mul_f64(STEP / 2.0),
            false => closing + tick.period,
        })
    }

    /// No more of this tick's reports are to come.
    pub fn close(&mut self, now: Instant) {
        if let Some(due) = &mut self.reports.due {
            (*due, self.closed) = (now.min(*due), Some(now));
        }
    }

    fn time_burst(&mut self, tick: Tick, now: Instant) {
        let began = tick.last(now);
        if let Some((began, ended)) = self.burst.take_if(|(old, _)| *old + tick.period / 2 < began)
        {
            let end = (ended - began).div_duration_f64(tick.period);
            let change = match end - self.usual_end {
                late if late > MARGIN => late.clamp(STEP, 2.0 * STEP),
                early => early.max(-STEP * RARELY),
            };
            self.usual_end = LATEST_END.min(self.usual_end + change);
        }
        self.burst = Some((began, now));
    }

    /// Keeps a parcel only until `gap` has passed since the last ones left.
    pub fn add_loose(&mut self, parcel: (Hops, Parcel), gap: Duration, now: Instant) {
        let sent = self.sent.filter(|_| self.loose.parcels.len() < MOST_LOOSE);
        self.loose.add(parcel, sent.map_or(now, |sent| sent + gap));
    }

    /// Keeps a parcel that no write waits for. In a busy cluster, a *done* will take it along before it is `due`.
    pub fn add_passenger(&mut self, parcel: (Hops, Parcel), due: Instant) {
        self.loose.add(parcel, due);
    }

    /// When some have to leave.
    pub fn due(&self) -> Option<Instant> {
        self.reports.due.into_iter().chain(self.loose.due).min()
    }

    /// For how long the reports have been kept, if they leave now.
    pub fn closing_after(&self, now: Instant) -> Option<Duration> {
        self.opened.filter(|_| self.reports.is_due(now)).map(|opened| now - opened)
    }

    /// Those for a message that leaves now.
    pub fn take(&mut self, now: Instant) -> Vec<(Hops, Parcel)> {
        let mut parcels = std::mem::take(&mut self.loose).parcels;
        if self.reports.is_due(now) {
            self.opened = None;
            parcels.append(&mut std::mem::take(&mut self.reports).parcels);
        }
        if !parcels.is_empty() {
            self.sent = Some(now);
        }
        parcels
    }
}
