//! What the tree does about the frames of a very large write.
//!
//! Such a frame is *heavy* if it has the keys' rosters, which may take a link seconds. It then travels
//! on another lane than heartbeats and pulses, as the reports that made it did. If the keys were too many to
//! list, each node has to ask a shard for them instead, and that takes as long.
//!
//! Either way the frame is a *burden*, and no node is at fault for being late with it. If its epoch settled
//! without them, their hits would wait for it. So all get a *respite*, and it is the writes that wait.
//! So do `local` ones, which would otherwise be acknowledged long before they showed.
//! A child that has outlasted one gets no other until it has taken a burden in that time.
//!
//! Invariant: a respite only puts off the settling of epochs, and never by more than [`LONGEST_RESPITE`].

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::timeline::Frames;
use crate::{Epoch, Frame, Notice, Schema};

/// Less than this, to each of eight children, takes a link of 200 Mbit/s under half a heartbeat.
pub(super) const HEAVY_BYTES: usize = 128 << 10;
/// The writes that wait must still be answered within a statement's default timeout.
const LONGEST_RESPITE: Duration = Duration::from_secs(3);
/// Of that many bytes, at 20 Mbit/s. A frame that takes longer is taken to be lost, and is fetched.
const SLOWEST_PASSAGE: Duration = Duration::from_millis(50);
/// Every pulse names the frames that are on their way, so only the latest of them.
const MOST_IN_TRANSIT: usize = 64;

pub(super) fn are_heavy(frames: &Frames) -> bool {
    weight(frames) >= HEAVY_BYTES
}

fn weight(frames: &Frames) -> usize {
    frames.iter().map(|frame| frame.weight()).sum()
}

/// No result reads a source that is not published, so nobody asks about its backfill.
pub(super) fn is_burden(frame: &Frame, schema: &Schema) -> bool {
    let is_unnamed = |notice: &Notice| match *notice {
        Notice::All { source } => schema.published(&[source]).is_some(),
        _ => false,
    };
    let mut notices = frame.advances.iter().flat_map(|advance| advance.notices.iter());
    frame.weight() >= HEAVY_BYTES || notices.any(is_unnamed)
}

/// A time in which being late with a burden does not count.
#[derive(Clone, Copy)]
pub(super) struct Respite {
    /// Only for those who were done with this epoch, and so were not late already.
    after: Epoch,
    /// The last burden.
    through: Epoch,
    is_done: bool,
    until: Instant,
}

impl Respite {
    /// For the burden `through`, which only joins the `last` respite if that is still needed.
    pub fn grant(last: Option<Respite>, (after, through): (Epoch, Epoch), now: Instant) -> Respite {
        let running = last.filter(|it| now < it.until);
        let until = running.filter(|it| !it.is_done).map_or(now + LONGEST_RESPITE, |it| it.until);
        Respite { after: running.map_or(after, |it| it.after), through, is_done: false, until }
    }

    /// Until when it excuses whoever is only `done` with that epoch.
    pub fn excuses_until(&self, done: Epoch) -> Option<Instant> {
        (done >= self.after).then_some(self.until)
    }

    /// Once the burden is `done`, the epochs that queued behind it have until `due`.
    pub fn note_done(&mut self, done: Epoch, due: Instant) {
        if done >= self.through {
            (self.is_done, self.until) = (true, self.until.min(due));
        }
    }
}

/// Whether a respite is of any use to a child. If it is not, each large write would stop all others for nothing.
#[derive(Default)]
pub(super) struct Record {
    /// The first burden that it is not done with, and when a respite for that ends.
    trial: Option<(Epoch, Instant)>,
    has_outlasted_last: bool,
}

impl Record {
    pub fn note_burden(&mut self, burden: Epoch, now: Instant) {
        self.trial.get_or_insert((burden, now + LONGEST_RESPITE));
    }

    pub fn note_done(&mut self, done: Epoch, now: Instant) {
        if let Some((_, due)) = self.trial.take_if(|(burden, _)| *burden <= done) {
            self.has_outlasted_last = now >= due;
        }
    }

    pub fn deserves_respite(&self) -> bool {
        !self.has_outlasted_last
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_that_has_outlasted_a_respite_earns_another_by_being_in_time() {
        let (mut record, mut now) = (Record::default(), Instant::now());
        for (epoch, seconds, deserves) in [(1, 2, true), (2, 4, false), (3, 4, false), (4, 2, true)]
        {
            record.note_burden(Epoch(epoch), now);
            record.note_done(Epoch(epoch - 1), now);
            now += Duration::from_secs(seconds);
            record.note_done(Epoch(epoch), now);
            assert_eq!(record.deserves_respite(), deserves);
        }
    }
}
