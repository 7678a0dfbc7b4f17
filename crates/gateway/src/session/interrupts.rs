//! Ends a wait when its statement times out or is cancelled.
//!
//! A session has one timer for life. Moving a timer later is one uncontended write, where making a
//! new one for each forwarded read would take the runtime's timer lock twice.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, Sleep};
use tributary_host::workers::{HangUp, Presence};
use tributary_query::Locks;
use tributary_value::{SqlError, SqlResult, SqlState};

/// Work that never pauses keeps its connection from asking a client that has finished sending
/// whether it is still there. After this long, it is taken to have gone.
const UNASKED_PATIENCE: Duration = Duration::from_secs(2);

/// Many times what a change of the catalog takes.
const WINDING_UP: Duration = Duration::from_secs(1);

pub struct Interrupts {
    timer: Pin<Box<Sleep>>,
    canceller: Arc<Canceller>,
    /// When the DDL or `COPY` that is under way must end. Its steps have deadlines of their own.
    pub limit: Option<Instant>,
}

/// How a statement learns that its client no longer wants it.
#[derive(Default)]
pub struct Canceller {
    /// Wakes only a wait that is in progress, so a late cancellation cannot hit the next statement.
    waits: Notify,
    /// For an evaluation, which does not wait. Each message from the client clears it.
    is_cancelled: AtomicBool,
    pub hang_up: OnceLock<HangUp>,
    /// Whether its client has finished sending, and has been found to be there all the same.
    pub is_still_reading: AtomicBool,
    /// The locks of a session that has ever called for an advisory one.
    pub advisory: OnceLock<Locks>,
    /// Since when such work has known that its client has finished sending.
    unasked_since: Mutex<Option<Instant>>,
}

impl Canceller {
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
        self.waits.notify_waiters();
    }

    /// Ends, with the error for it, at a cancellation that comes after this call.
    pub fn next(&self) -> impl Future<Output = SqlError> {
        let notified = self.waits.notified();
        async {
            notified.await;
            cancelled()
        }
    }

    pub fn clear(&self) {
        self.is_cancelled.store(false, Relaxed);
    }

    /// The connection is free to [ask](crate::wire::attend) whether its client is there.
    pub fn note_asking(&self) {
        *self.unasked_since.lock() = None;
    }

    /// For a wait during which the client cannot be asked: ends once it is taken to have gone.
    pub async fn departure(&self) {
        let Some(hang_up) = self.hang_up.get() else { return std::future::pending().await };
        hang_up.passes(Presence::Sending).await;
        _ = tokio::time::timeout(UNASKED_PATIENCE, hang_up.passes(Presence::Finished)).await;
    }

    fn has_client_gone(&self) -> bool {
        match self.hang_up.get().map(HangUp::presence) {
            Some(Presence::Gone) => true,
            Some(Presence::Finished) => {
                self.unasked_since.lock().get_or_insert_with(Instant::now).elapsed()
                    > UNASKED_PATIENCE
            }
            _ => false,
        }
    }

    pub fn check(&self) -> SqlResult<()> {
        if self.has_client_gone() {
            return Err(SqlError::new(SqlState::CONNECTION_FAILURE, "the client has disconnected"));
        }
        self.check_has_its_locks()?;
        self.check_is_not_cancelled()
    }

    pub fn check_has_its_locks(&self) -> SqlResult<()> {
        if self.advisory.get().is_some_and(Locks::has_lost_advisory) {
            Err(lock_lost())
        } else {
            Ok(())
        }
    }

    /// Runs all of a session's `work`, and drops it wherever it is if the session loses an advisory lock.
    pub async fn while_it_has_its_locks<F: Future>(
        &self,
        mut work: Pin<&mut F>,
    ) -> SqlResult<F::Output> {
        let loss = || async {
            let Some(locks) = self.advisory.get() else { return std::future::pending().await };
            Box::pin(locks.advisory_lost()).await
        };
        let mut lost = pin!(loss());
        poll_fn(|context| {
            self.check_has_its_locks()?;
            if let Poll::Ready(output) = work.as_mut().poll(context) {
                return Poll::Ready(Ok(output));
            }
            // The work may have taken a lock just now.
            lost.set(loss());
            lost.as_mut().poll(context).map(|()| Err(lock_lost()))
        })
        .await
    }

    pub fn check_is_not_cancelled(&self) -> SqlResult<()> {
        if self.is_cancelled.load(Relaxed) { Err(cancelled()) } else { Ok(()) }
    }
}

impl Interrupts {
    pub fn new(now: Instant, canceller: Arc<Canceller>) -> Interrupts {
        Interrupts { timer: Box::pin(tokio::time::sleep_until(now)), canceller, limit: None }
    }

    pub fn canceller(&self) -> &Arc<Canceller> {
        &self.canceller
    }

    /// For work that has no effect if it is dropped.
    pub async fn guard<F: Future>(&mut self, deadline: Instant, work: F) -> SqlResult<F::Output> {
        self.timer.as_mut().reset(deadline);
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = &mut self.timer => Err(timed_out()),
            () = self.canceller.waits.notified() => Err(cancelled()),
        }
    }

    /// For work that is past the point at which it could be cancelled.
    pub async fn time_limit<F: Future>(&mut self, deadline: Instant, work: F) -> Option<F::Output> {
        self.timer.as_mut().reset(deadline);
        tokio::select! {
            biased;
            output = work => Some(output),
            () = &mut self.timer => None,
        }
    }

    /// For work that has no deadline but the limit. A statement with a limit has many steps, so
    /// this also heeds a cancellation that came between two.
    pub async fn cancellable<F: Future>(&mut self, work: F) -> SqlResult<F::Output> {
        let Interrupts { timer, canceller, limit } = self;
        let overdue = async {
            let Some(limit) = *limit else { return std::future::pending().await };
            canceller.check_is_not_cancelled()?;
            timer.as_mut().reset(limit);
            timer.await;
            Err(timed_out())
        };
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = canceller.waits.notified() => Err(cancelled()),
            error = overdue => error,
        }
    }

    /// `deadline`, or the limit if that comes first.
    pub fn within_limit(&self, deadline: Instant) -> Instant {
        self.limit.map_or(deadline, |limit| limit.min(deadline))
    }

    /// Leaves a statement a moment to keep or undo what it has done, even if it has been interrupted.
    pub fn wind_up(&mut self) {
        self.canceller.clear();
        self.limit = self.limit.map(|limit| limit.max(Instant::now() + WINDING_UP));
    }
}

pub fn check_deadline(deadline: Instant) -> SqlResult<()> {
    if Instant::now() < deadline { Ok(()) } else { Err(timed_out()) }
}

pub fn timed_out() -> SqlError {
    SqlError::refused("canceling statement due to statement timeout")
}

/// A client takes such a lock to be its own for as long as it is connected, so nothing less would tell it.
fn lock_lost() -> SqlError {
    let message = "terminating connection because an advisory lock was lost";
    let detail = "This node could not reach the leader that keeps the lock.";
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message).with_detail(detail)
}

pub fn cancelled() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
}
