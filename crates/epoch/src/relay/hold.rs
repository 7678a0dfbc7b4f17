//! The parcels that a relay keeps back, so that a tick's reports go up in one message and make one epoch.
//!
//! Leaders all propose at the tick, so their reports come in a burst. A relay learns how long after the
//! tick that usually ends, and *closes* then. The root's closing is the cut.
//!
//! Invariant: no parcel is kept for longer than one period.

use std::time::Duration;

use tokio::time::Instant;
use tributary_host::Tick;

use super::messages::{Hops, Parcel};

/// This many parcels are sent on at once, however recently others were. A tick's reports are not counted.
const MOST_LOOSE: usize = 256;
/// A burst that ends late puts the closing back by at most one part in this many of the period.
const STEP: u32 = 8;
/// One that ends in time brings it forward by one part in this many of a step. So about as rarely is one late.
const RARELY: u32 = 8;

/// However late reports come, the closing stays clear of the next tick.
fn latest_end(tick: Tick) -> Duration {
    tick.period - 2 * tick.period / STEP
}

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

#[derive(Default)]
pub(super) struct Hold {
    /// They wait for the closing.
    reports: Batch,
    /// They go with any message.
    loose: Batch,
    /// How long after a tick its burst has usually ended.
    usual_end: Duration,
    /// The latest tick that has had reports, and when its last one came.
    burst: Option<(Instant, Instant)>,
    /// When a report was last given a second closing.
    spared: Option<Instant>,
    /// When parcels last left.
    sent: Option<Instant>,
}

impl Hold {
    /// Keeps a report until the closing. Those that miss it get a second one shortly, unless they `may_wait`
    /// for the next tick's, or reports are coming at all times.
    pub fn add_report(&mut self, report: (Hops, Parcel), tick: Tick, may_wait: bool, now: Instant) {
        self.time_burst(tick, now);
        // A little later, so that reports which come at the same moment are not parted.
        let closing = tick.last(now) + self.usual_end + tick.period / STEP / RARELY;
        let is_spared = !may_wait
            && self.usual_end < latest_end(tick)
            && self.spared.is_none_or(|spared| spared < tick.last(now));
        let due = self.reports.due.unwrap_or_else(|| match now <= closing {
            true => closing,
            false if is_spared => *self.spared.insert(now) + tick.period / STEP / 2,
            false => closing + tick.period,
        });
        self.reports.add(report, due);
    }

    fn time_burst(&mut self, tick: Tick, now: Instant) {
        let (began, step) = (tick.last(now), tick.period / STEP);
        if let Some((began, ended)) = self.burst.take_if(|(old, _)| *old + tick.period / 2 < began)
        {
            let (least, most) =
                (self.usual_end.saturating_sub(step / RARELY), self.usual_end + step);
            self.usual_end = (ended - began).clamp(least, most);
        }
        self.usual_end = self.usual_end.min(latest_end(tick));
        self.burst = Some((began, now));
    }

    /// Keeps a parcel only until `gap` has passed since the last ones left.
    pub fn add_loose(&mut self, parcel: (Hops, Parcel), gap: Duration, now: Instant) {
        let sent = self.sent.filter(|_| self.loose.parcels.len() < MOST_LOOSE);
        self.loose.add(parcel, sent.map_or(now, |sent| sent + gap));
    }

    /// When some have to leave.
    pub fn due(&self) -> Option<Instant> {
        self.reports.due.into_iter().chain(self.loose.due).min()
    }

    /// Those for a message that leaves now.
    pub fn take(&mut self, now: Instant) -> Vec<(Hops, Parcel)> {
        let mut parcels = std::mem::take(&mut self.loose).parcels;
        if self.reports.is_due(now) {
            parcels.append(&mut std::mem::take(&mut self.reports).parcels);
        }
        if !parcels.is_empty() {
            self.sent = Some(now);
        }
        parcels
    }
}
