//! A line of callers who share [one question](crate::confirm) to the sequencer.
//!
//! Invariant: a caller is in the line before it wakes whoever asks.

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Unreachable;

/// Those who wait for an answer that the sequencer gives after they have begun to.
pub(crate) struct Questions<T> {
    /// For the next question. One for each statement that waits.
    waiting: Mutex<Vec<oneshot::Sender<T>>>,
    is_wanted: Notify,
}

impl<T> Questions<T> {
    pub fn new() -> Self {
        Self { waiting: Mutex::default(), is_wanted: Notify::new() }
    }

    pub async fn next(&self) -> Result<T, Unreachable> {
        let (sender, answer) = oneshot::channel();
        self.waiting.lock().push(sender);
        self.is_wanted.notify_one();
        answer.await.map_err(|_| Unreachable)
    }

    /// Adds those who wait to `callers`, and returns once there are some. It fails them while that `is_hopeless`.
    pub async fn gather(
        &self,
        callers: &mut Vec<oneshot::Sender<T>>,
        is_hopeless: impl Fn() -> bool,
    ) {
        loop {
            callers.append(&mut self.waiting.lock());
            callers.retain(|caller| !caller.is_closed() && !is_hopeless());
            if !callers.is_empty() {
                return;
            }
            self.is_wanted.notified().await;
        }
    }
}
