//! Ends a statement when it times out or is cancelled.
//!
//! Every message is handled under [`Canceller::supervise`], which drops the work wherever it is waiting. So no
//! step has to look for itself, unless it is [shielded](Deadline::shield).
//!
//! Invariant: where such calls are nested, the innermost ends first. So a step that has to tidy up can use one.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use tributary_host::workers::{HangUp, Presence};
use tributary_query::{Deadline, Locks};
use tributary_value::{SqlError, SqlResult, SqlState, planning};

use crate::activity::Activity;

/// Work that never pauses keeps its connection from asking a client that has finished sending
/// whether it is still there. After this long, it is taken to have gone.
const UNASKED_PATIENCE: Duration = Duration::from_secs(2);

/// How long a cancelled statement may take to undo its change of the catalog,
const WINDING_UP: Duration = Duration::from_secs(1);
/// and by how much any may pass its limit for that. It is several times what a healthy cluster takes.
const GRACE: Duration = Duration::from_millis(100);

/// How a statement learns that its client no longer wants it, or waits for it.
#[derive(Default)]
pub struct Canceller {
    pub deadline: Deadline,
    waits: Notify,
    /// Each message from the client clears it, so a late cancellation cannot hit the next statement.
    is_cancelled: AtomicBool,
    /// By `pg_terminate_backend`.
    is_terminated: AtomicBool,
    pub activity: Activity,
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

    /// The session ends, wherever it is, once its task has been woken.
    pub fn terminate(&self) {
        self.is_terminated.store(true, Relaxed);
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

    /// Fails if the session has to end: it has lost an advisory lock, or has been terminated.
    pub fn check_has_its_locks(&self) -> SqlResult<()> {
        if self.is_terminated.load(Relaxed) {
            Err(terminated())
        } else if self.advisory.get().is_some_and(Locks::has_lost_advisory) {
            Err(lock_lost())
        } else {
            Ok(())
        }
    }

    /// Runs all of a session's `work`, and drops it wherever it is if the session [has to end](Self::check_has_its_locks).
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

    /// Fails if the statement has to end.
    pub fn check_may_wait(&self) -> SqlResult<()> {
        self.check_is_not_cancelled().and_then(|()| self.deadline.check())
    }

    /// Binds or plans, until the statement has to end or `is_wanted` no more.
    pub fn plan_while<T>(
        &self,
        is_wanted: impl Fn() -> bool,
        work: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let began = Cell::new(Instant::now());
        let watch = |_| {
            if !is_wanted() {
                return Err(cancelled());
            }
            self.deadline.note_turn(began.replace(Instant::now()).elapsed());
            self.check().and_then(|()| self.deadline.check())
        };
        planning::watched(&watch, work)
    }

    pub fn plan<T>(&self, work: impl FnOnce() -> SqlResult<T>) -> SqlResult<T> {
        self.plan_while(|| true, work)
    }

    /// Runs `work`, and drops it if the statement has to end, unless that may be taking effect.
    pub fn supervise<F: Future>(
        &self,
        work: Pin<&mut F>,
    ) -> impl Future<Output = SqlResult<F::Output>> {
        self.until(
            work,
            || if self.deadline.is_shielded() { Ok(()) } else { self.check_may_wait() },
        )
    }

    /// The same for work that has no effect if it is dropped, even under a shield.
    pub async fn guard<F: Future>(&self, work: F) -> SqlResult<F::Output> {
        self.until(pin!(work), || self.check_may_wait()).await
    }

    async fn until<F: Future>(
        &self,
        mut work: Pin<&mut F>,
        check: impl Fn() -> SqlResult<()>,
    ) -> SqlResult<F::Output> {
        // Most work ends in its first or second turn, which then take no timer and no look at the clock.
        let (mut timer, mut before) = (pin!(None), Ok(()));
        let mut cancellation = pin!(self.waits.notified());
        poll_fn(|context| {
            if let Poll::Ready(output) = work.as_mut().poll(context) {
                return Poll::Ready(Ok(output));
            }
            let (at, has_passed) = (self.deadline.at(), self.deadline.has_passed());
            if timer.is_none() {
                timer.set(Some(sleep_until(at)));
            }
            let mut timer = timer.as_mut().as_pin_mut().expect("it has just been set");
            if at != timer.deadline() {
                timer.as_mut().reset(at);
            }
            let has_rung = !has_passed && timer.as_mut().poll(context).is_ready();
            while cancellation.as_mut().poll(context).is_ready() {
                cancellation.set(self.waits.notified());
            }
            match check() {
                // The work has had a turn since, in which any call inside it has ended.
                Err(error) if before.as_ref() == Err(&error) => return Poll::Ready(Err(error)),
                Ok(()) if !has_rung => before = Ok(()),
                now => {
                    before = now;
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Leaves a statement a moment to keep or undo what it has done, even if it has been interrupted.
    pub fn wind_up(&self) {
        self.deadline.leave(GRACE);
        if self.is_cancelled.swap(false, Relaxed) {
            self.deadline.allow(WINDING_UP);
        }
    }
}

/// A client takes such a lock to be its own for as long as it is connected, so nothing less would tell it.
fn lock_lost() -> SqlError {
    let message = "terminating connection because an advisory lock was lost";
    let detail = "This node could not reach the leader that keeps the lock.";
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message).with_detail(detail)
}

#[cold]
fn terminated() -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

pub fn cancelled() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
}
