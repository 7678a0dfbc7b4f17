//! How long a lease lasts.
//!
//! Writes wait out a dead node's lease, so it should be short. But one that cannot be renewed in time sends its
//! node and its readers to the voters, and its children to another relay, all over the network that was too
//! slow. So a node asks for a length that suits the tick and its own renewals' delay. A small cluster grants only
//! the shortest, since there a failure is what usually delays a renewal.
//!
//! Invariant: no lease is longer than [`longest`] says of any later membership.

use std::time::Duration;

use super::LEASE;
use crate::Membership;

/// With the wait before it is ended, this holds a write up for about a second.
pub(crate) const LONGEST: Duration = Duration::from_millis(750);
/// A cluster of no more nodes is small. It has neither deputies nor longer leases.
pub(super) const FEW_NODES: u32 = 16;
/// A lease lasts so many ticks, or round trips.
const STEPS: u32 = 8;
/// Each renewal forgets one part in so many of a delay, so it is remembered for a few seconds.
const FADING: u32 = 32;

/// It goes by the ids that have been given out, which unlike the number of nodes never falls.
pub(crate) fn longest(membership: &Membership) -> Duration {
    if membership.next_node_id().0 - 1 > FEW_NODES { LONGEST } else { LEASE }
}

/// What a `time` that suits the shortest lease comes to for one of this `length`.
pub(super) fn scaled(time: Duration, length: Duration) -> Duration {
    time * length.as_millis() as u32 / LEASE.as_millis() as u32
}

/// What one node has seen of its renewals.
#[derive(Clone, Copy, Default)]
pub(super) struct Delays {
    /// The longest of late, and a moving average.
    worst: Duration,
    pub usual: Duration,
}

impl Delays {
    pub fn note(&mut self, delay: Duration) {
        // One long pause must not be remembered for any longer than a short one.
        let delay = delay.min(LONGEST / STEPS);
        self.worst = delay.max(self.worst - self.worst / FADING);
        self.usual = (self.usual * (STEPS - 1) + delay) / STEPS;
    }

    pub fn wanted(self, tick: Duration) -> Duration {
        (STEPS * self.worst.max(tick)).clamp(LEASE, LONGEST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_lease_lengthens_at_once_and_is_short_again_within_seconds() {
        let mut delays = Delays::default();
        assert_eq!([20, 80].map(|tick| delays.wanted(tick * MS)), [LEASE, 640 * MS]);
        delays.note(60_000 * MS);
        assert_eq!(delays.wanted(8 * MS), LONGEST);
        (0..40).for_each(|_| delays.note(5 * MS));
        assert_eq!(delays.wanted(8 * MS), LEASE);
    }
}
