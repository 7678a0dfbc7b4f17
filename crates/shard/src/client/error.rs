//! Why a read or a write through [`Shards`](super::Shards) did not succeed.
//!
//! Invariant: every [`WriteError`] but `Unknown` means that the write has had no effect and never
//! will.

use tributary_value::{Cause, SqlError, SqlState};

/// Why there is no answer. None of these is ever traded for a wrong one.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ReadError {
    /// Start again from a newer epoch.
    #[error("the epoch is older than the shards remember")]
    TooOld,
    /// Only keys that the unreachable shard may have changed are affected.
    #[error("an index is waiting for changes from a shard that it cannot reach")]
    Owed,
    #[error("no replica of a shard answered in time")]
    Unavailable,
    /// Never for [`ReadClass::Maintenance`](super::ReadClass::Maintenance).
    #[error("a node is overloaded")]
    Overloaded,
    #[error("a table or cache was dropped while it was being read")]
    Gone,
    /// An expression of an ad-hoc definition failed.
    #[error("{}", .0.message)]
    Sql(SqlError),
    /// The tables can be read instead.
    #[error("a cache is catching up with a very large write")]
    Untold,
}

impl From<ReadError> for SqlError {
    fn from(error: ReadError) -> Self {
        let cause = match error {
            ReadError::Sql(error) => return error,
            ReadError::TooOld | ReadError::Gone => Some(Cause::Overtaken),
            ReadError::Overloaded => Some(Cause::Overloaded),
            ReadError::Owed | ReadError::Unavailable | ReadError::Untold => None,
        };
        SqlError { cause, ..SqlError::refused(error.to_string()) }
    }
}

/// Why a lock was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LockError {
    #[error("deadlock detected")]
    Deadlock,
    #[error("a session can hold no more locks")]
    TooMany,
    #[error("a node has no room for more locks")]
    Full,
    #[error("the shard of a lock cannot be reached")]
    Unavailable,
    #[error("the transaction lost a lock, because its node was out of touch")]
    Lost,
    #[error("the shard's leader changed while an awaited row was deleted and inserted again")]
    Supplanted,
}

impl From<LockError> for SqlError {
    fn from(error: LockError) -> Self {
        let state = match error {
            LockError::Deadlock => SqlState::DEADLOCK_DETECTED,
            LockError::TooMany => SqlState::PROGRAM_LIMIT_EXCEEDED,
            LockError::Full => SqlState::OUT_OF_MEMORY,
            LockError::Unavailable | LockError::Lost | LockError::Supplanted => {
                return SqlError::refused(error.to_string());
            }
        };
        SqlError::new(state, error.to_string())
    }
}

/// Why a write has no replies. `op` is a position among the ops that the caller passed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum WriteError {
    /// A duplicate key, a broken constraint or an expression that failed.
    #[error("{}", .error.message)]
    Failed { op: usize, error: SqlError },
    /// An expectation or a swap did not hold.
    #[error("could not serialize access due to a concurrent update")]
    Conflict { op: usize },
    /// Plan the write again with a newer catalog.
    #[error("a table was altered while it was being written")]
    Stale,
    #[error("the write was refused: {0}")]
    Refused(&'static str),
    #[error("the write's outcome is unknown: it is applied once or not at all")]
    Unknown,
}

impl From<WriteError> for SqlError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Failed { error, .. } => error,
            WriteError::Unknown => SqlError::new(SqlState::OUTCOME_UNKNOWN, error.to_string()),
            other => SqlError::refused(other.to_string()),
        }
    }
}
