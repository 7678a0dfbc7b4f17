//! Waits for locks.
//!
//! Invariant: a wait ends at `lock_timeout`, at a cancellation, and at a `statement_timeout` that the
//! client has chosen. The default one is there for a cluster in trouble, so the time behind other
//! lockers does not count toward that, and all other time does.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tributary_shard::{LockError, Locker};
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::{Deadline, Environment};

/// How often a wait looks whether its statement is still wanted.
const GLANCE: Duration = Duration::from_millis(50);

/// The waits of one statement, which come one at a time.
pub(crate) struct Wait<'a> {
    environment: &'a dyn Environment,
    pub deadline: &'a Deadline,
}

impl<'a> Wait<'a> {
    pub fn new(environment: &'a dyn Environment, deadline: &'a Deadline) -> Self {
        Self { environment, deadline }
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
        let (mut grant, pause) = (pin!(grant), self.deadline.pause());
        let end = self.environment.lock_timeout().map(|it| Instant::now() + it);
        loop {
            let glance = self.deadline.within_limit(GLANCE);
            let next = end.map_or(glance, |end| end.min(glance));
            if let Ok(granted) = timeout_at(next, &mut grant).await {
                return Ok(granted?);
            }
            self.environment.check_is_wanted()?;
            if end.is_some_and(|end| Instant::now() >= end) {
                return Err(lock_timed_out());
            }
            pause.account(locker.is_queued(), locker.take_misjudged());
            self.deadline.check()?;
        }
    }
}

fn lock_timed_out() -> SqlError {
    SqlError::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
}
