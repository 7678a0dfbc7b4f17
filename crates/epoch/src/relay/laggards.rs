//! How the root keeps a node that runs, but takes epochs more slowly than they come, within a second.
//!
//! Such a node is [warned](super::absences), so its reads are right, but they wait for all that has
//! settled without it. So it *sets the pace*: only what it has may settle, and it is the writes that wait.
//!
//! It goes on doing so for a while after it has caught up. Otherwise the writers that were held back
//! would be let go together, come back together, and bury it deeper each time.
//!
//! One batch of writes may keep it from hearing anything for seconds, and it is then marked down. It
//! *calls out* to the root meanwhile, as no dead or paused node does, and so is still waited for.
//!
//! Writers that time out come back with more, so waiting does not help a node that is too far behind.
//! Writes go on without that one for as long as it is. It then falls behind without bound, so it is not
//! let go any sooner.
//!
//! Invariant: a node that catches up as soon as it wakes from a stall sets no pace, and the pace holds up no
//! epoch for longer than [`LONGEST_BATCH`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::messages::Account;
use super::{CUT_OFF, HEARTBEAT, SILENCE};
use crate::{Epoch, Membership, NodeId};

/// Well within the second in which a write must show: what has settled by then still has to be taken.
const LONGEST_LAG: Duration = Duration::from_millis(300);
/// A node is watched for that once it has been this late for as long. One that wakes catches up sooner.
const LATE: Duration = HEARTBEAT.saturating_mul(2);
/// How long a node sets the pace after it was last late.
const PROBATION: Duration = Duration::from_secs(10);
/// A node that calls out for longer than this is taken to be cut off, in one direction. The writes that
/// waited for it are then still answered within a statement's default timeout.
pub(super) const LONGEST_BATCH: Duration = Duration::from_secs(4);
/// Warnings are a heartbeat apart, so this is seconds of them.
const MOST_TIMED: usize = 64;

struct Lag {
    /// Its newest epoch, and when that was news.
    reached: (Epoch, Instant),
    /// When it last showed that it runs.
    spoke: Instant,
    /// The epochs that it is being timed to reach, and since when.
    timed: VecDeque<(Epoch, Instant)>,
    late_since: Option<Instant>,
    sets_pace_until: Option<Instant>,
}

impl Lag {
    fn age(&self, now: Instant) -> Duration {
        self.timed.front().map_or(Duration::ZERO, |(_, since)| now - *since)
    }

    fn note(&mut self, newest: Epoch, now: Instant) {
        let is_late = self.age(now) >= LATE;
        self.spoke = now;
        self.timed.retain(|(epoch, _)| *epoch > newest);
        if newest > self.reached.0 {
            self.reached = (newest, now);
            self.late_since = self.late_since.or(Some(now)).filter(|_| is_late);
            if is_late && self.sets_pace(now) {
                self.sets_pace_until = Some(now + PROBATION);
            }
        }
    }

    /// This goes by the root's clock, since the word that a node is far behind is itself that late.
    fn review(&mut self, now: Instant) {
        let is_watched = self.late_since.is_some_and(|since| self.reached.1 >= since + LATE);
        if is_watched && self.age(now) >= LONGEST_LAG {
            self.sets_pace_until = Some(now + PROBATION);
        }
    }

    fn sets_pace(&self, now: Instant) -> bool {
        self.sets_pace_until.is_some_and(|until| now < until)
    }

    fn is_speaking(&self, now: Instant) -> bool {
        now < self.spoke + SILENCE
    }

    fn holds_up_writes(&self, now: Instant) -> bool {
        let patience = if self.is_speaking(now) { LONGEST_BATCH } else { CUT_OFF };
        self.sets_pace(now) && now < self.reached.1 + patience
    }
}

#[derive(Default)]
pub(super) struct Laggards {
    by_id: BTreeMap<NodeId, Lag>,
    /// When the epochs arrived, by the last of each batch. The first also stands for all before it.
    arrivals: VecDeque<(Epoch, Instant)>,
}

impl Laggards {
    pub fn arrived(&mut self, epoch: Epoch, now: Instant) {
        while self.arrivals.get(1).is_some_and(|(_, at)| *at + LONGEST_BATCH <= now) {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((epoch, now));
    }

    /// Begins to time a node that is being warned on account of `done`.
    pub fn time(&mut self, node: NodeId, done: Epoch, now: Instant) {
        let lag = self.by_id.entry(node).or_insert_with(|| Lag {
            reached: (Epoch(0), now),
            spoke: now,
            timed: VecDeque::new(),
            late_since: None,
            sets_pace_until: None,
        });
        if lag.timed.len() < MOST_TIMED && done > lag.reached.0 {
            lag.timed.push_back((done, now));
        }
    }

    pub fn note_progress(&mut self, node: NodeId, newest: Epoch, now: Instant) {
        if let Some(lag) = self.by_id.get_mut(&node) {
            lag.note(newest, now);
        }
    }

    pub fn note_call(&mut self, node: NodeId, now: Instant) {
        self.by_id.entry(node).and_modify(|lag| lag.spoke = now);
    }

    pub fn is_pace_set(&self, now: Instant) -> bool {
        self.by_id.values().any(|lag| lag.sets_pace(now))
    }

    /// The newest epoch of `account` that all have who set the pace. A node that is marked slow, or
    /// is down and silent, or has stopped getting anywhere, or is too far behind, holds up nobody.
    pub fn paced(&mut self, account: &Account, membership: &Membership, now: Instant) -> Epoch {
        self.by_id.retain(|node, lag| {
            let is_covered = account.covers.contains(*node);
            if is_covered {
                (lag.reached, lag.late_since) = ((lag.reached.0.max(account.done), now), None);
                lag.timed.retain(|(epoch, _)| *epoch > account.done);
                lag.spoke = now;
            }
            lag.review(now);
            let runs = membership.is_live(*node) || lag.sets_pace(now) && lag.is_speaking(now);
            let counts = runs && !membership.is_slow(*node);
            counts && (!is_covered || lag.sets_pace(now))
        });
        let is_within_reach = |reached: &Epoch| {
            let next = self.arrivals.partition_point(|(epoch, _)| epoch <= reached);
            self.arrivals.get(next).is_none_or(|(_, arrived)| now < *arrived + LONGEST_BATCH)
        };
        let pacers = self.by_id.values().filter(|it| it.holds_up_writes(now));
        pacers.map(|lag| lag.reached.0).filter(is_within_reach).fold(account.done, Epoch::min)
    }
}
