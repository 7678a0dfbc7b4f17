//! Paces the reads that a cache would answer, but that go to PostgreSQL because it cannot just now.
//!
//! Such queries are often cached because they are costly. If every session sent its own at once,
//! PostgreSQL would be too busy to let the caches catch up, and they never would. So only a few go at
//! first, and each that is answered quickly makes room for two.
//!
//! Invariant: once every [`Spill`] has ended, there is room for exactly [`WIDTH`] again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The few that go at first, so that one slow query does not hold up all the rest.
const WIDTH: usize = 2;
/// An answer that comes this soon shows that PostgreSQL has room for more.
const QUICK: Duration = Duration::from_millis(100);

pub struct Spillway {
    room: Semaphore,
    /// Held while room is counted and added.
    widening: Mutex<()>,
}

/// Leave for one read, until this is dropped.
pub struct Spill<'a> {
    way: &'a Spillway,
    began: Instant,
}

impl Spillway {
    pub fn new() -> Spillway {
        Spillway { room: Semaphore::new(WIDTH), widening: Mutex::new(()) }
    }

    pub async fn enter(&self) -> Spill<'_> {
        self.room.acquire().await.expect("it is never closed").forget();
        Spill { way: self, began: Instant::now() }
    }
}

impl Drop for Spill<'_> {
    fn drop(&mut self) {
        let earned = if self.began.elapsed() < QUICK { 2 } else { 1 };
        let (_widening, room) = (self.way.widening.lock(), &self.way.room);
        room.add_permits(earned.min(WIDTH.saturating_sub(room.available_permits())));
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_quick_reads_widen_it_and_only_while_they_last() {
        let way = Spillway::new();
        let enter = || match pin!(way.enter()).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(spill) => Some(spill),
            Poll::Pending => None,
        };
        let fill = || Vec::from_iter(std::iter::from_fn(enter));
        let mut spills = fill();
        for _ in 0..5 {
            spills.pop();
            spills.extend(fill());
        }
        assert_eq!(spills.len(), WIDTH + 5);
        tokio::time::advance(QUICK).await;
        spills.pop();
        assert_eq!(fill().len(), 1);
        drop(spills);
        assert_eq!(fill().len(), WIDTH);
    }
}
