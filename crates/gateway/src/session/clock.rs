//! A session's time, which its token carries to nodes whose clocks are behind.
//!
//! Invariant: no transaction's `now()` is earlier than that of one before it, in this session or in one whose token
//! it has been given, within [`MOST_SETBACK`] and [`MOST_SKEW`].

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tributary_value::Value;

/// In microseconds. A clock that is set back further was broken, and `now()` should not stop for that long.
const MOST_SETBACK: i64 = 5 * 60 * 1_000_000;
/// Anybody can edit a token, and it may be set on a pooled connection. So a session waits for its node's clock to
/// reach a token's time, and ignores one that is further ahead than this.
const MOST_SKEW: i64 = 500_000;

/// The latest `now()` that the client may have seen, or 0. Its clones are the same clock.
#[derive(Clone, Default)]
pub struct SessionClock(Arc<AtomicI64>);

impl SessionClock {
    /// The `now()` of a transaction that begins when this node's clock shows `wall`.
    pub fn read(&self, wall: Value) -> Value {
        let Value::Timestamp(wall) = wall else { return wall };
        let seen = self.0.load(Relaxed);
        let now = if (wall..=wall + MOST_SETBACK).contains(&seen) { seen } else { wall };
        self.0.store(now, Relaxed);
        Value::Timestamp(now)
    }

    /// `token` with the time after it.
    pub fn stamp(&self, token: String) -> String {
        match self.0.load(Relaxed) {
            ..=0 => token,
            seen => format!("{token}.{seen:x}"),
        }
    }

    /// A token without its [stamp](Self::stamp), and the time in that.
    pub fn unstamp(stamped: &str) -> (&str, i64) {
        let parts = stamped.rsplit_once('.');
        let parts =
            parts.and_then(|(token, time)| Some((token, i64::from_str_radix(time, 16).ok()?)));
        parts.unwrap_or((stamped, 0))
    }

    /// Takes in the time of a token, which is set when this node's clock shows `wall`. Returns how long that clock
    /// needs to get there, if the time counts and is ahead.
    pub fn raise(&self, time: i64, wall: &Value) -> Option<Duration> {
        let Value::Timestamp(wall) = wall else { return None };
        let lead = Some(time.saturating_sub(*wall)).filter(|lead| *lead <= MOST_SKEW)?;
        self.0.fetch_max(time, Relaxed);
        (lead > 0).then(|| Duration::from_micros(lead as u64))
    }
}
