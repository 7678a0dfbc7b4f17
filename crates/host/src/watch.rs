//! A channel that holds its latest value, like `tokio::sync::watch`.
//!
//! Invariant: receivers wake in the order in which they began to wait. Tokio's own wake in an order
//! drawn from a generator that cannot be seeded on stable, so a simulation would not replay.

use std::sync::Arc;

use tokio::sync::watch::error::RecvError;
use tokio::sync::{Notify, watch};

pub use watch::Ref;

/// As `tokio::sync::watch::channel`.
pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

/// Holds the newest value, and wakes those who watch it.
#[derive(Clone, Debug, Default)]
pub struct Sender<T> {
    // Dropped first, so that those whom `waiters` then wakes find the channel closed.
    value: watch::Sender<T>,
    waiters: WakeOnDrop,
}

#[derive(Clone, Debug, Default)]
struct WakeOnDrop(Arc<Notify>);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl<T> Sender<T> {
    /// With no receivers yet.
    pub fn new(value: T) -> Self {
        Self { value: watch::Sender::new(value), waiters: WakeOnDrop::default() }
    }

    /// The receiver counts the present value as seen.
    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { value: self.value.subscribe(), waiters: self.waiters.0.clone() }
    }

    /// Holds a lock, so do not keep it across an `await`.
    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    /// Returns the old value.
    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|current| std::mem::swap(current, &mut value));
        value
    }

    /// Changes the value in place, and wakes the receivers.
    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.value.send_modify(modify);
        self.waiters.0.notify_waiters();
    }

    /// Wakes the receivers only if `modify` returns `true`.
    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let modified = self.value.send_if_modified(modify);
        if modified {
            self.waiters.0.notify_waiters();
        }
        modified
    }
}

/// Sees the newest value, and may miss those in between.
#[derive(Debug)]
pub struct Receiver<T> {
    value: watch::Receiver<T>,
    waiters: Arc<Notify>,
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self { value: self.value.clone(), waiters: self.waiters.clone() }
    }
}

impl<T> Receiver<T> {
    /// Holds a lock, and does not count the value as seen.
    pub fn borrow(&self) -> Ref<'_, T> {
        self.value.borrow()
    }

    /// Holds a lock, and counts the value as seen.
    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        self.value.borrow_and_update()
    }

    /// Counts the value as seen without looking at it.
    pub fn mark_unchanged(&mut self) {
        self.value.mark_unchanged();
    }

    /// Waits for a value that this receiver has not seen. Fails once the senders are gone.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        tokio::task::consume_budget().await;
        loop {
            let notified = self.waiters.notified();
            let open = self.value.has_changed();
            if self.value.borrow_and_update().has_changed() {
                return Ok(());
            }
            open?;
            notified.await;
        }
    }

    /// Waits for a value that `suits`, which may be the present one. It may stay marked as unseen.
    pub async fn wait_for(
        &mut self,
        mut suits: impl FnMut(&T) -> bool,
    ) -> Result<Ref<'_, T>, RecvError> {
        let Self { value, waiters } = self;
        value.mark_unchanged();
        let value = &*value;
        tokio::task::consume_budget().await;
        loop {
            let notified = waiters.notified();
            let open = value.has_changed();
            {
                let current = value.borrow();
                if suits(&current) {
                    return Ok(current);
                }
            }
            open?;
            notified.await;
        }
    }
}
