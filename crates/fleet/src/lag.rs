//! Whether a node's replicas keep up with their groups. No I/O.
//!
//! A replica that was paused or cut off never restarted, so its own recovery shows nothing. But each
//! epoch says how far every group has got. So the node takes an epoch for its *mark*, waits until its
//! logs hold all that the mark covers, and takes the next.
//!
//! Invariant: every replica has synced all that [`Lag::reached`] covers.

use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::steering::HEARTBEAT;
use tributary_epoch::{Epoch, Group};
use tributary_replica::EntryId;

/// A node lags once a mark has taken this long, which is how long writes would then wait for it.
const TOO_LONG: Duration = Duration::from_secs(2);
/// It goes on lagging until one takes less than this, so that its state does not flap.
const PROMPT: Duration = Duration::from_secs(1);
/// Of a longer gap between two looks the node stood still, and has yet to read what came meanwhile.
const LONGEST_LOOK: Duration = HEARTBEAT.saturating_mul(3);

/// An epoch, and how far it says that each of a node's groups has got.
#[derive(Default)]
pub(crate) struct Mark {
    pub epoch: Epoch,
    pub ends: Vec<(Group, EntryId)>,
}

pub(crate) struct Lag {
    mark: Mark,
    waited: Duration,
    looked: Instant,
    /// The last mark that was met.
    pub reached: Epoch,
    pub is_lagging: bool,
}

impl Lag {
    pub fn new(now: Instant) -> Lag {
        let (mark, waited, reached) = Default::default();
        Lag { mark, waited, looked: now, reached, is_lagging: false }
    }

    /// `holds` says whether the node has a group's log through an entry, or no longer needs to.
    pub fn look(&mut self, now: Instant, newest: Mark, holds: impl Fn(Group, EntryId) -> bool) {
        self.waited += LONGEST_LOOK.min(now - std::mem::replace(&mut self.looked, now));
        let is_met = |mark: &Mark| mark.ends.iter().all(|(group, end)| holds(*group, *end));
        if is_met(&newest) {
            (self.reached, self.is_lagging) = (newest.epoch, false);
        } else if is_met(&self.mark) {
            self.reached = self.mark.epoch;
            self.is_lagging &= self.waited >= PROMPT;
        } else {
            self.is_lagging |= self.waited >= TOO_LONG;
            return;
        }
        (self.mark, self.waited) = (newest, Duration::ZERO);
    }
}
