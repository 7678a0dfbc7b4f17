//! How the rest of a node reaches the maintainer: with fills to be kept, and parked results to be caught up.
//!
//! Invariant: what waits here is bounded by a share of the budget.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use tributary_epoch::Epoch;
use tributary_host::watch;
use tributary_schema::KeyHash;

use crate::cache::published::CacheHandle;
use crate::circuit::dataflow::Listing;
use crate::circuit::resident::Resident;
use crate::circuit::resident::parking::CaughtUp;
use crate::circuit::resident::resting::{LARGEST_SHARE, Resting, size_of_result};
use crate::keep::costs::Saving;
use crate::key::Key;

/// How long a reader waits for a parked result, beyond what its job in the background is worth.
const WAKE_PATIENCE: Duration = Duration::from_millis(20);

/// A fill's result, exact at `epoch`.
pub struct Candidate {
    pub cache: CacheHandle,
    pub key: Key,
    pub epoch: Epoch,
    /// Where the resident results were when its fill began, if that was for a snapshot. Else `epoch`.
    pub began: Epoch,
    pub state: Resting,
    pub keys: Box<[KeyHash]>,
    pub listing: Arc<Listing>,
    pub saving: Saving,
    /// Keeps others from filling the key again meanwhile. The maintainer takes it.
    pub flight: Option<Box<dyn Send + Sync>>,
}

impl Candidate {
    pub fn size(&self) -> usize {
        size_of_result(&self.key, &self.state, self.keys.len(), &self.listing)
    }
}

/// How the rest of the node reaches the maintainer.
pub struct Inbox {
    candidates: mpsc::UnboundedSender<(Candidate, OwnedSemaphorePermit)>,
    /// In kibibytes. It bounds the queue, and no larger result is ever kept.
    room: Arc<Semaphore>,
    /// The hashes of parked results that readers are waiting for.
    pub wanted: Mutex<BTreeSet<u64>>,
    pub is_wanted: Arc<Notify>,
    /// Sent after every step.
    pub done: watch::Sender<Epoch>,
}

pub struct Offers(pub mpsc::UnboundedReceiver<(Candidate, OwnedSemaphorePermit)>);

impl Inbox {
    pub fn new(budget: usize, done: Epoch) -> (Self, Offers) {
        let (candidates, offers) = mpsc::unbounded_channel();
        let room = Arc::new(Semaphore::new(budget / LARGEST_SHARE / 1024));
        let (wanted, is_wanted) = Default::default();
        let done = watch::Sender::new(done);
        (Self { candidates, room, wanted, is_wanted, done }, Offers(offers))
    }

    /// Drops the candidate if too much is already waiting.
    pub fn offer(&self, candidate: Candidate) {
        let size = candidate.size();
        let kibibytes = u32::try_from(size.div_ceil(1024)).unwrap_or(u32::MAX);
        if let Ok(permit) = self.room.clone().try_acquire_many_owned(kibibytes) {
            _ = self.candidates.send((candidate, permit));
        }
    }

    /// Has a parked result brought up to date, but does not wait long: it can be filled instead.
    /// If it stays parked but has reached the epoch `fresh`, returns its listing as it was then.
    pub async fn wake(&self, parked: Arc<Resident>, fresh: Epoch) -> Option<CaughtUp> {
        let (parking, mut done) = (&parked.parking, self.done.subscribe());
        let (started, mut for_job) = (Instant::now(), Duration::ZERO);
        while parking.is_parked() && !parking.is_evicted() {
            if let Some(caught_up) = parking.handed_out(fresh) {
                return Some(caught_up);
            }
            match parking.away() {
                Some(worth_waiting) => for_job = worth_waiting,
                None => self.want(&parked),
            }
            timeout_at(started + WAKE_PATIENCE + for_job, done.changed()).await.ok()?.ok()?;
        }
        None
    }

    /// Has a parked result brought up to date, unless that is being done.
    pub fn want(&self, parked: &Resident) {
        if parked.parking.away().is_none() && parked.parking.want() {
            self.wanted.lock().insert(parked.key.hash);
            self.is_wanted.notify_one();
        }
    }

    /// Has the maintainer tidy up.
    pub fn nudge(&self) {
        self.is_wanted.notify_one();
    }

    /// Changes after every step.
    pub fn steps(&self) -> watch::Receiver<Epoch> {
        self.done.subscribe()
    }

    pub async fn wait_done(&self, epoch: Epoch) {
        _ = self.done.subscribe().wait_for(|done| *done >= epoch).await;
    }
}
