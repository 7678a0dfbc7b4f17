//! How long steps may still hold up writes for the sake of results that are being read.
//!
//! While a step waits for a result, its readers get the old version, and nobody is told that the write is
//! done. But epochs settle in order, so every later write waits too. A large or costly change now and then is
//! worth that. A stream of them is not, and uses up the *credit*.
//!
//! Invariant: over any stretch of time, steps wait for at most [`MOST`] and one [`SHARE`] of it, and one more hold.

use std::time::Duration;

use tokio::time::Instant;

/// One step waits no longer, so that its write still shows within a second.
const LONGEST_HOLD: Duration = Duration::from_millis(600);
const MOST: Duration = Duration::from_secs(2);
/// Credit comes back at this fraction of the time that passes.
const SHARE: u32 = 50;

/// When it will be whole again.
#[derive(Default)]
pub struct Credit(Option<Instant>);

impl Credit {
    /// For a step that begins `now`.
    pub fn left(&self, now: Instant) -> Duration {
        let owed = self.0.map_or(Duration::ZERO, |whole| (whole - now) / SHARE);
        MOST.saturating_sub(owed).min(LONGEST_HOLD)
    }

    pub fn spend(&mut self, held: Duration, now: Instant) {
        self.0 = Some(self.0.map_or(now, |whole| whole.max(now)) + held * SHARE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_costly_changes_holds_up_writes_for_only_a_share_of_the_time() {
        let (mut credit, start, job) = (Credit::default(), Instant::now(), MOST / 10);
        let mut is_held = |at: Duration| {
            (credit.left(start + at) >= job).then(|| credit.spend(job, start + at)).is_some()
        };
        assert!((0..10).all(|n| is_held(job * n)));
        assert_eq!((10..1010).filter(|n| is_held(job * *n)).count(), 1000 / SHARE as usize);
    }
}
