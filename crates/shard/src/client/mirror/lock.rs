//! Changing what fills are reading, without making them all wait for one that has lost its core.
//!
//! A writer that waits for a lock shuts out new readers. So one reader that stands still would stop the writer's
//! worker, and then each of the others at its next fill, with all their hits.
//!
//! Invariant: the writer's patience grows with each try, so readers that take long cannot keep it out for good.

use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::sleep;

/// Several times what a usual fill holds the lock for.
const PATIENCE: Duration = Duration::from_micros(200);
/// Between two tries, readers have the lock for this long.
const REST: Duration = Duration::from_millis(2);

/// Returns at once unless a reader is taking long.
pub async fn change<T, R>(lock: &RwLock<T>, edit: impl FnOnce(&mut T) -> R) -> R {
    let mut patience = PATIENCE;
    loop {
        if let Some(mut guard) = lock.try_write_for(patience) {
            return edit(&mut guard);
        }
        sleep(REST).await;
        patience += PATIENCE;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_that_stands_still_stops_neither_the_writers_thread_nor_other_readers() {
        let lock = RwLock::new(1);
        let mut doubling = pin!(change(&lock, |it| *it *= 2));
        {
            let _stalled = lock.read();
            assert!((&mut doubling).now_or_never().is_none());
            assert_eq!(lock.try_read().as_deref(), Some(&1));
        }
        doubling.await;
        assert_eq!(change(&lock, |it| *it).now_or_never(), Some(2));
    }
}
