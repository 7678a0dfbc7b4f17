//! Timers that a worker fires itself, when it looks at its sockets.
//!
//! Tokio's are fired by another thread, up to 2 ms late, and cost up to four switches each. That is too
//! much for the waits of a millisecond or so that come with every [tick](crate::Tick).
//!
//! Invariant: a worker never sleeps past its first timer, but for rounding up to a millisecond.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// When it is due, and a serial number.
type Key = (Instant, u64);

#[derive(Default)]
pub struct Timers {
    waiting: Mutex<BTreeMap<Key, Waker>>,
    serial: AtomicU64,
}

/// Dropping it cancels the timer.
struct Timer<'a>(&'a Timers, Key);

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Timers {
    /// `rouse` must wake the worker if it is asleep, since it chose how long for without this timer.
    pub async fn sleep_until(&self, due: Instant, rouse: impl Fn()) {
        let timer = Timer(self, (due, self.serial.fetch_add(1, Relaxed)));
        poll_fn(|context| {
            if Instant::now() >= due {
                return Poll::Ready(());
            }
            self.waiting.lock().insert(timer.1, context.waker().clone());
            rouse();
            Poll::Pending
        })
        .await;
    }

    /// The shorter of `sleep` and the time until the first timer.
    pub fn shorten(&self, sleep: Option<Duration>) -> Option<Duration> {
        let first = self.waiting.lock().keys().next().map(|(due, _)| *due);
        first.map(|due| due - Instant::now()).into_iter().chain(sleep).min()
    }

    pub fn fire(&self, now: Instant) {
        let next =
            || Some(self.waiting.lock().first_entry().filter(|it| it.key().0 <= now)?.remove());
        std::iter::from_fn(next).for_each(Waker::wake);
    }
}
