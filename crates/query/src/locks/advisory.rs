//! The `pg_advisory_` functions.
//!
//! Invariant: once one has been granted, its session reads all that the earlier holders committed.

use tokio::time::timeout_at;
use tributary_schema::Strength;
use tributary_shard::{LockName, Released, Want};
use tributary_value::{Advisory, SqlError, SqlResult, SqlState, Value};

use super::statement::mode;
use super::{Locking, Locks};
use crate::timed_out;

fn want(key: &[Value], is_shared: bool) -> Want {
    let strength = if is_shared { Strength::Share } else { Strength::Update };
    Want { name: LockName::advisory(key), mode: mode(strength) }
}

impl Locks {
    /// Undoes one grant to the session.
    pub(crate) fn give_back(&self, key: &[Value], is_shared: bool) {
        self.unheard.lock().extend(self.locker.unlock_for_session(&want(key, is_shared)));
    }
}

impl Locking<'_> {
    /// Carries out `call` for the lock that `key` names.
    pub async fn advise(&self, call: Advisory, key: &[Value]) -> SqlResult<Value> {
        let (locker, void) = (&self.locks.locker, Value::text(""));
        let want = |is_shared| want(key, is_shared);
        match call {
            Advisory::Lock { is_shared, for_session, waits } => {
                self.locks.remember(key);
                let is_granted = match for_session {
                    true => self.take_for_session(&want(is_shared), waits).await?,
                    false => self.take(&[want(is_shared)], waits).await?,
                };
                Ok(if waits { void } else { Value::Bool(is_granted) })
            }
            Advisory::Unlock { is_shared } => {
                let Some(released) = locker.unlock_for_session(&want(is_shared)) else {
                    return Ok(Value::Bool(false));
                };
                self.await_release(released).await?;
                Ok(Value::Bool(true))
            }
            Advisory::UnlockAll => {
                self.await_release(locker.unlock_all_for_session()).await?;
                Ok(void)
            }
        }
    }

    /// Nothing takes a release back, so an error must not say that nothing has happened.
    async fn await_release(&self, released: Released) -> SqlResult<()> {
        let _shield = self.wait.deadline.shield();
        let heard = timeout_at(self.wait.deadline.at(), released).await;
        heard.map_err(|_| SqlError { state: SqlState::OUTCOME_UNKNOWN, ..timed_out() })
    }

    async fn take_for_session(&self, want: &Want, waits: bool) -> SqlResult<bool> {
        let locker = &self.locks.locker;
        self.acquire(
            locker.try_lock_for_session(want),
            waits.then(|| locker.lock_for_session(want)),
        )
        .await
    }
}
