//! The `pg_advisory_` functions.
//!
//! Invariant: once one has been granted, its session reads all that the earlier holders committed.

use tributary_schema::Strength;
use tributary_shard::{LockName, Want};
use tributary_value::{Advisory, SqlResult, Value};

use super::Locking;
use super::statement::mode;

impl Locking<'_> {
    /// Carries out `call` for the lock that `key` names.
    pub async fn advise(&self, call: Advisory, key: &[Value]) -> SqlResult<Value> {
        let (locker, void) = (&self.locks.locker, Value::text(""));
        let want = |is_shared| {
            let strength = if is_shared { Strength::Share } else { Strength::Update };
            Want { name: LockName::advisory(key), mode: mode(strength) }
        };
        match call {
            Advisory::Lock { is_shared, for_session, waits } => {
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
                released.await;
                Ok(Value::Bool(true))
            }
            Advisory::UnlockAll => {
                self.locks.unlock_all().await;
                Ok(void)
            }
        }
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
