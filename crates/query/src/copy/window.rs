//! How many bytes one load keeps in flight.
//!
//! A batch first waits in its shard's queue, and then for every node to show it. The first is a queue that a load should
//! keep short. On a large cluster the second takes a tenth of a second or two whatever is sent, so without other
//! clients only a much longer wait counts as a sign of too much.
//!
//! Many loads are over in a few round trips, so each begins where the node's last one had got to.
//!
//! Invariant: the window always has room for one batch, and halves at most once in a round trip.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use super::load::BATCH_BYTES;

/// Bounds the memory of one load, however many batches that is.
const MOST_BYTES: usize = 8 * BATCH_BYTES;
/// A batch is slow if it takes longer than this to be stored or, beside other clients, to show.
const PROMPT: Duration = Duration::from_millis(200);
/// Or longer than this to show where there are none. A lone prober still sees its write within a second.
const LEISURELY: Duration = Duration::from_millis(600);

/// The window of a node's latest load.
#[derive(Clone, Default)]
pub(crate) struct LastWindow(Arc<AtomicUsize>);

/// How one batch fared.
pub(super) struct Trip {
    pub sent: Instant,
    pub stored: Instant,
    pub shown: Instant,
}

pub(super) struct Window {
    bytes: usize,
    halved: Option<Instant>,
    last: LastWindow,
}

impl Window {
    /// The last load may have been long ago, so beside other clients it is not gone by.
    pub fn new(last: LastWindow, has_clients: bool) -> Self {
        let bytes = if has_clients { 0 } else { last.0.load(Relaxed) };
        Self { bytes: bytes.max(BATCH_BYTES), halved: None, last }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note(&mut self, Trip { sent, stored, shown }: Trip, has_clients: bool) {
        let patience = if has_clients { PROMPT } else { LEISURELY };
        if stored - sent <= PROMPT && shown - sent <= patience {
            self.bytes = MOST_BYTES.min(self.bytes + BATCH_BYTES / 2);
        } else if self.halved.is_none_or(|halved| halved <= sent) {
            (self.bytes, self.halved) = (BATCH_BYTES.max(self.bytes / 2), Some(shown));
        }
        self.last.0.store(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It ends now.
    fn trip(stored: u64, shown: u64) -> Trip {
        let sent = Instant::now() - Duration::from_millis(shown);
        Trip { sent, stored: sent + Duration::from_millis(stored), shown: Instant::now() }
    }

    async fn after(trips: &[(u64, u64)], has_clients: bool, last: &LastWindow) -> usize {
        let mut window = Window::new(last.clone(), has_clients);
        for &(stored, shown) in trips {
            tokio::time::sleep(Duration::from_millis(shown)).await;
            window.note(trip(stored, shown), has_clients);
        }
        window.bytes()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_epochs_hold_back_only_a_load_beside_clients() {
        let far = [(20, 300); 20];
        assert_eq!(after(&far, false, &LastWindow::default()).await, MOST_BYTES);
        assert_eq!(after(&far, true, &LastWindow::default()).await, BATCH_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_at_a_shard_or_a_node_shrinks_what_the_last_load_left() {
        for slow in [(300, 400), (20, 700)] {
            let last = LastWindow::default();
            after(&[(20, 30); 20], false, &last).await;
            assert_eq!(after(&[], true, &last).await, BATCH_BYTES);
            assert_eq!(after(&[slow], false, &last).await, MOST_BYTES / 2);
            assert_eq!(after(&[slow; 5], false, &last).await, BATCH_BYTES);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batches_that_met_the_same_queue_halve_it_once() {
        let last = LastWindow::default();
        after(&[(20, 30); 20], false, &last).await;
        let mut window = Window::new(last, false);
        (0..10).for_each(|_| window.note(trip(300, 400), false));
        assert_eq!(window.bytes(), MOST_BYTES / 2);
    }
}
