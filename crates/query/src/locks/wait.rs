//! Waits for locks.
//!
//! Invariant: a wait ends at `lock_timeout`, at a cancellation, and at a `statement_timeout` that the
//! client has chosen. The default one is there for a cluster in trouble, so the time behind other
//! lockers does not count toward that, and all other time does.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tributary_shard::{LockError, Locker};
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::Environment;
use crate::exec::timed_out;

/// How often a wait looks whether its statement is still wanted.
const GLANCE: Duration = Duration::from_millis(50);

/// The waits of one statement, which come one at a time.
pub(crate) struct Wait<'a> {
    environment: &'a dyn Environment,
    /// The statement's, as it began.
    deadline: Instant,
    stopped: Mutex<Stopped>,
}

/// For how long the statement's clock has stood still.
#[derive(Default)]
struct Stopped {
    earlier: Duration,
    since: Option<Instant>,
}

/// Starts the clock again, also if the wait is dropped.
struct Pause<'a>(&'a Mutex<Stopped>);

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        let stopped = &mut *self.0.lock();
        stopped.earlier += stopped.since.take().map_or(Duration::ZERO, |since| since.elapsed());
    }
}

impl<'a> Wait<'a> {
    pub fn new(environment: &'a dyn Environment, deadline: Instant) -> Self {
        Self { environment, deadline, stopped: Mutex::default() }
    }

    /// The statement's deadline, as its waits have put it off so far.
    pub fn deadline(&self) -> Instant {
        let Stopped { earlier, since } = *self.stopped.lock();
        self.deadline + earlier + since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Whether the time to ask for a lock that is free could be mistaken for a wait that is too long.
    pub fn is_timed(&self) -> bool {
        self.environment.lock_timeout().is_some()
    }

    pub async fn until<T>(
        &self,
        locker: &Locker,
        grant: impl Future<Output = Result<T, LockError>>,
    ) -> SqlResult<T> {
        let (is_firm, started) = (self.environment.is_deadline_firm(), Instant::now());
        let mut grant = pin!(grant);
        self.stopped.lock().since = (!is_firm).then_some(started);
        let _pause = Pause(&self.stopped);
        let ends = [
            self.environment
                .lock_timeout()
                .map(|it| (started + it, lock_timed_out as fn() -> SqlError)),
            is_firm.then_some((self.deadline, timed_out as _)),
        ];
        let end = ends.into_iter().flatten().min_by_key(|(at, _)| *at);
        loop {
            let glance = Instant::now() + GLANCE;
            let next = end.map_or(glance, |(at, _)| at.min(glance));
            if let Ok(granted) = timeout_at(next, &mut grant).await {
                return Ok(granted?);
            }
            self.environment.check_is_wanted()?;
            if let Some((_, error)) = end.filter(|(at, _)| Instant::now() >= *at) {
                return Err(error());
            } else if !is_firm {
                self.account(locker)?;
            }
        }
    }

    /// Settles whether the clock has stood still since the last glance.
    fn account(&self, locker: &Locker) -> SqlResult<()> {
        let (stopped, now) = (&mut *self.stopped.lock(), Instant::now());
        let since = stopped.since.replace(now).unwrap_or(now);
        stopped.earlier = stopped.earlier.saturating_sub(locker.take_misjudged());
        if locker.is_queued() {
            stopped.earlier += now - since;
        } else if now >= self.deadline + stopped.earlier {
            return Err(timed_out());
        }
        Ok(())
    }
}

fn lock_timed_out() -> SqlError {
    SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}
