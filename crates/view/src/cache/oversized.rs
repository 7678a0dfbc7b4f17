//! Keys that were lately too large to fill, or to keep.
//!
//! One that is too large to keep is filled without the state that would only be thrown away.
//! One that is too large to fill is read without its cache, but only after its fill has used up its whole budget. Trying
//! that for every read would double the work, and take a quarter of a gibibyte each time.
//!
//! Invariant: this only repeats an error after which the reader does without the cache, so no answer
//! depends on it.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tributary_value::{SqlError, SqlResult, SqlState};

use crate::key::Key;

/// A key may have shrunk, so it is tried again after this many times as long as its fill took.
const PAUSE: u32 = 64;
/// Each costs about a second to find, so few are ever paused at once.
const MOST_KEYS: usize = 256;
/// Of all their arguments.
const MOST_BYTES: usize = 1 << 20;

/// For so long after such a key's pause, its cache says that it has one.
pub const REPORTED_FOR: Duration = Duration::from_secs(60);

/// Why a key does not become resident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TooLarge {
    ToKeep { bytes: usize },
    ToFill,
}

#[derive(Default)]
pub struct Oversized {
    /// Spares other fills the lock.
    has_any: AtomicBool,
    /// Each key, when to try it again, and its error unless it could be filled.
    keys: Mutex<VecDeque<(Key, Instant, Option<SqlError>)>>,
    /// The last of them, and the end of its pause.
    latest: Mutex<Option<(TooLarge, Instant)>>,
}

impl Oversized {
    /// Fails as the key's last fill did, if that was too large.
    pub fn check(&self, key: &Key) -> SqlResult<()> {
        self.find(key).flatten().map_or(Ok(()), Err)
    }

    pub fn may_keep(&self, key: &Key) -> bool {
        self.find(key).is_none()
    }

    fn find(&self, key: &Key) -> Option<Option<SqlError>> {
        if !self.has_any.load(Relaxed) {
            return None;
        }
        let (now, mut keys) = (Instant::now(), self.keys.lock());
        keys.retain(|(_, until, _)| *until > now);
        self.has_any.store(!keys.is_empty(), Relaxed);
        keys.iter().find(|it| it.0 == *key).map(|it| it.2.clone())
    }

    pub fn latest(&self) -> Option<TooLarge> {
        self.latest.lock().filter(|it| it.1.elapsed() < REPORTED_FOR).map(|it| it.0)
    }

    /// Takes note of a fill that failed after working for so long.
    pub fn record(&self, key: Key, error: &SqlError, took: Duration) {
        if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED {
            self.pause(key, TooLarge::ToFill, Some(error.clone()), took);
        }
    }

    /// The same for one whose result would take so many `bytes` that it is never let in.
    pub fn record_unkept(&self, key: Key, bytes: usize, took: Duration) {
        self.pause(key, TooLarge::ToKeep { bytes }, None, took);
    }

    fn pause(&self, key: Key, why: TooLarge, error: Option<SqlError>, took: Duration) {
        let (mut keys, until) = (self.keys.lock(), Instant::now() + took * PAUSE);
        keys.push_front((key, until, error));
        while keys.len() > MOST_KEYS
            || keys.iter().map(|it| it.0.args.len()).sum::<usize>() > MOST_BYTES
        {
            keys.pop_back();
        }
        *self.latest.lock() = Some((why, until));
        self.has_any.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tributary_schema::CacheId;
    use tributary_value::Value;

    use super::*;

    /// They all have one hash.
    fn key(arg: i64) -> Key {
        let mut key = Key::of(CacheId(1), &[Value::Int(arg)]);
        key.hash = 0;
        key
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_key_that_was_too_large_is_paused_and_not_for_good() {
        let (oversized, took) = (Oversized::default(), Duration::from_secs(1));
        oversized.record(
            key(1),
            &SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "too large"),
            took,
        );
        oversized.record(key(2), &SqlError::refused("no shard answers"), took);
        assert_eq!([1, 2, 3].map(|arg| oversized.check(&key(arg)).is_ok()), [false, true, true]);
        tokio::time::advance(took * PAUSE).await;
        assert!(oversized.check(&key(1)).is_ok());
    }
}
