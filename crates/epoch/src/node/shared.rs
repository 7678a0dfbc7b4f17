//! What a node's readers follow without taking its lock.
//!
//! Invariant: a value can be read before anyone is woken for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use tokio::sync::Notify;
use tributary_host::watch;

use crate::Epoch;

/// An epoch that only rises, and can be waited for.
#[derive(Default)]
pub(crate) struct Watermark {
    epoch: AtomicU64,
    risen: Notify,
}

impl Watermark {
    pub fn get(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::SeqCst))
    }

    pub(super) fn raise(&self, epoch: Epoch) {
        if epoch > self.get() && self.epoch.fetch_max(epoch.0, Ordering::SeqCst) < epoch.0 {
            self.risen.notify_waiters();
        }
    }

    /// Tries `check` now, and after each rise.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            let risen = self.risen.notified();
            if let Some(found) = check() {
                return found;
            }
            risen.await;
        }
    }

    pub async fn reach(&self, epoch: Epoch) {
        if self.get() < epoch {
            self.until(|| (self.get() >= epoch).then_some(())).await;
        }
    }
}

/// A snapshot that is read without a lock, and can be watched.
pub(crate) struct Shared<T> {
    pub current: ArcSwap<T>,
    pub watchers: watch::Sender<Arc<T>>,
}

impl<T> Shared<T> {
    pub(super) fn new(value: &Arc<T>) -> Shared<T> {
        Shared { current: ArcSwap::new(value.clone()), watchers: watch::Sender::new(value.clone()) }
    }

    /// Returns whether it changed. Watchers hear only from [`Shared::notify`].
    pub(super) fn set(&self, value: &Arc<T>) -> bool {
        let changed = !Arc::ptr_eq(&self.current.load(), value);
        if changed {
            self.current.store(value.clone());
        }
        changed
    }

    pub(super) fn notify(&self) {
        self.watchers.send_replace(self.current.load_full());
    }
}
