//! Holding back the copies that nobody has asked for.
//!
//! Invariant: beyond a first second of PostgreSQL's time, all of them together take a tenth of one core.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const SLOWDOWN: u32 = 10;
/// Small tables are copied at full speed, until they are this far ahead.
const HEAD_START: Duration = Duration::from_secs(10);

/// When all that has been read will have been paid for.
#[derive(Default)]
pub struct Pace(Mutex<Option<Instant>>);

impl Pace {
    /// For rows that have just cost PostgreSQL `price`.
    pub async fn pay(&self, price: Duration) {
        let now = Instant::now();
        let due = {
            let mut due = self.0.lock();
            let from = due.map_or(now, |due| due.max(now));
            *due.insert(from + SLOWDOWN * price)
        };
        if due > now + HEAD_START {
            sleep_until(due - HEAD_START).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copies_share_a_tenth_of_a_core_after_their_first_second() {
        let (pace, began) = (Pace::default(), Instant::now());
        let copy = async |millis| {
            for _ in 0..millis {
                pace.pay(Duration::from_millis(1)).await;
            }
        };
        copy(1000).await;
        assert_eq!(began.elapsed().as_secs(), 0);
        tokio::join!(copy(1000), copy(2000));
        assert_eq!(began.elapsed().as_secs(), 30);
    }
}
