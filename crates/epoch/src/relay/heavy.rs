//! How the frames of a very large write travel.
//!
//! Such a frame is *heavy* if it has the keys' rosters, which may take a link seconds. It then travels
//! on another lane than heartbeats and pulses, as the reports that made it did.
//!
//! Invariant: a child does not fetch a heavy frame that is still on its way to it.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::pace::{HEAVY_BYTES, LONGEST_RESPITE};
use crate::Epoch;
use crate::timeline::Frames;

/// Of [`HEAVY_BYTES`], at 20 Mbit/s. A frame that takes longer is taken to be lost, and is fetched.
const SLOWEST_PASSAGE: Duration = Duration::from_millis(50);
/// Every pulse names the frames that are on their way, so only the latest of them.
const MOST_IN_TRANSIT: usize = 64;

pub(super) fn are_heavy(frames: &Frames) -> bool {
    weight(frames) >= HEAVY_BYTES
}

fn weight(frames: &Frames) -> usize {
    frames.iter().map(|frame| frame.weight()).sum()
}

/// The heavy frames that may be on their way down. Pulses overtake them, and a child must not fetch them too.
#[derive(Default)]
pub(super) struct InTransit {
    /// To the children, each with when it should have arrived.
    sent: VecDeque<(Epoch, Instant)>,
    /// The last that came from above. Their lane keeps their order, so no earlier one is still to come.
    received: Epoch,
}

impl InTransit {
    pub fn note_sent(&mut self, frames: &Frames, children: usize, now: Instant) {
        if !are_heavy(frames) {
            return;
        }
        let passage = SLOWEST_PASSAGE * (children * weight(frames) / HEAVY_BYTES) as u32;
        let start = self.sent.back().map_or(now, |(_, due)| now.max(*due));
        let due = (start + passage).min(now + LONGEST_RESPITE);
        self.sent.extend(frames.iter().map(|frame| (frame.epoch, due)));
        self.sent.drain(..self.sent.len().saturating_sub(MOST_IN_TRANSIT));
    }

    /// For a new child, which was sent none of them.
    pub fn forget_sent(&mut self) {
        self.sent.clear();
    }

    pub fn epochs(&self, now: Instant) -> Vec<Epoch> {
        self.sent.iter().filter(|(_, due)| now < *due).map(|(epoch, _)| *epoch).collect()
    }

    pub fn note_received(&mut self, frames: &Frames) {
        if let Some(last) = frames.last().filter(|_| are_heavy(frames)) {
            self.received = self.received.max(last.epoch);
        }
    }

    /// Whether `epoch` may yet come, going by what the parent says that it has `sent`.
    pub fn expects(&self, epoch: Epoch, sent: &[Epoch]) -> bool {
        epoch > self.received && sent.contains(&epoch)
    }
}
