//! A session's time, which its token carries to nodes whose clocks are behind.
//!
//! Invariant: no transaction's `now()` is earlier than that of one before it, in this session or in one whose token
//! it has been given, within [`MOST_SETBACK`]. Beyond [`MOST_SKEW`], that takes a node whose clock has reached the token's time.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tributary_epoch::Cluster;
use tributary_host::{Host, requests};
use tributary_value::Value;

/// In microseconds. A clock that is set back further was broken, and `now()` should not stop for that long.
const MOST_SETBACK: i64 = 5 * 60 * 1_000_000;
/// Anybody can edit a token, and it may be set on a pooled connection. So a session waits for its node's clock to
/// reach a token's time, unless that is further ahead than this. Then it asks the other nodes.
const MOST_SKEW: i64 = 500_000;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct HasReached(i64);

requests! {
    HasReached("gateway.has_reached", Data) -> bool;
}

fn lead_of(time: i64, host: &Host) -> i64 {
    let Value::Timestamp(wall) = tributary_query::clock(host) else { return i64::MAX };
    time.saturating_sub(wall)
}

/// What a session's next statement has to wait for, once it has been given a time.
pub enum Delay {
    /// This node's clock gets there.
    For(Duration),
    /// The time has been taken in, or is known not to count.
    Until(oneshot::Receiver<()>),
}

/// The latest `now()` that the client may have seen, or 0. Its clones are the same clock.
#[derive(Clone, Default)]
pub struct SessionClock(Arc<AtomicI64>);

impl SessionClock {
    /// Has this node answer for its clock.
    pub fn serve(host: &Host) {
        let own = host.clone();
        host.on_request(move |_, HasReached(time), responder| {
            responder.reply(lead_of(time, &own) <= 0)
        });
    }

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

    /// Takes in the time of a token, if it counts.
    pub fn raise(&self, time: i64, host: &Host, cluster: &Cluster) -> Option<Delay> {
        let lead = lead_of(time, host);
        if lead <= MOST_SKEW {
            self.0.fetch_max(time, Relaxed);
            return (lead > 0).then(|| Delay::For(Duration::from_micros(lead as u64)));
        } else if lead > MOST_SETBACK {
            return None;
        }
        let (membership, seen, (told, verdict)) =
            (cluster.membership(), self.0.clone(), oneshot::channel());
        let nodes = membership.live_nodes().iter().filter_map(|node| membership.address(*node));
        let calls = FuturesUnordered::from_iter(
            nodes.map(|it| host.call(it, HasReached(time), CALL_TIMEOUT)),
        );
        host.spawn(async move {
            if calls.any(|answer| std::future::ready(matches!(answer, Ok(true)))).await {
                seen.fetch_max(time, Relaxed);
            }
            _ = told.send(());
        });
        Some(Delay::Until(verdict))
    }
}
