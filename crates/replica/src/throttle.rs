//! Noticing that this process is stopped for most of its time, as it is under a CPU quota that it has used up.
//!
//! Its pauses are then too short for an election or for a lease to run out, and can fall into step with the
//! [driver's ticks](crate::stalls). Yet every write would wait one out. So the node stands aside: it leads
//! nothing, and does without its lease.
//!
//! That would cost a node that is merely busy dear. So the evidence is the lateness of the punctual thread,
//! which has no queue, and which a scheduler runs first since it hardly ever runs.
//!
//! Nothing here matters for safety.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::shared::Node;

/// Half of the usual period of a quota, so that a nap which begins as a pause ends is over within the next.
const NAP: Duration = Duration::from_millis(50);
const LATE: Duration = Duration::from_millis(20);
/// A late nap is a strike, and one that is on time takes two back. So over two in three have to be late.
const STRIKES: u32 = 8;
/// How long it must then run steadily. Each change of mind moves leaders and keys.
const PROBATION: Duration = Duration::from_secs(5);

pub fn start(node: Arc<Node>) {
    node.host.clone().spawn_punctual(async move {
        let (mut strikes, mut steady_from) = (0, Instant::now());
        loop {
            let due = Instant::now() + NAP;
            sleep_until(due).await;
            let is_late = due.elapsed() > LATE + *node.leeway.lock();
            strikes = if is_late { STRIKES.min(strikes + 1) } else { strikes.saturating_sub(2) };
            if strikes == STRIKES {
                steady_from = Instant::now() + PROBATION;
            }
            let is_throttled = Instant::now() < steady_from;
            if !node.throttled.swap(is_throttled, Relaxed) && is_throttled {
                tracing::warn!("this process is stopped for most of its time, and stands aside");
            }
        }
    });
}
