//! When a leader proposes the next step of its shard's backfills, and how large.
//!
//! Invariant: beside clients at most one step is proposed, so that a write waits behind no more.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::sleep;
use tributary_host::{Chore, Host};

/// Small enough that the writes behind a step wait for a millisecond or two.
const MOST_ROWS: usize = 1024;
/// What three replicas take to read a row, and to store what is derived from it.
const ROW_COST: Duration = Duration::from_micros(8);
/// After a step that did not reach the log.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Without clients a second step is in the log while the first is applied, so that no replica waits for a sync.
const MOST_PROPOSED: usize = 2;

#[derive(Default)]
pub(super) struct Backfill {
    /// The next step's wait for the node's budget, which gives its rows.
    turn: Option<BoxFuture<'static, usize>>,
    proposed: usize,
    has_failed: bool,
}

impl Backfill {
    /// Asks for the turn of another step, unless enough are under way.
    pub fn want_step(&mut self, host: &Host) {
        let may_overlap =
            || self.proposed < MOST_PROPOSED && host.stride(Chore::Backfill).is_none();
        if self.turn.is_some() || self.proposed > 0 && !may_overlap() {
            return;
        }
        let (has_failed, host) = (self.has_failed, host.clone());
        let turn = async move {
            if has_failed {
                sleep(RETRY_PAUSE).await;
            }
            host.spend_on(Chore::Backfill, MOST_ROWS, ROW_COST).await
        };
        self.turn = Some(turn.boxed());
    }

    /// The rows of a step that is to be proposed now. Dropping this keeps the step's place in the line.
    pub async fn step(&mut self) -> usize {
        let Some(turn) = &mut self.turn else { return std::future::pending().await };
        let rows = turn.await;
        (self.turn, self.proposed) = (None, self.proposed + 1);
        rows
    }

    pub fn note_reply(&mut self, is_applied: bool) {
        (self.proposed, self.has_failed) = (self.proposed - 1, !is_applied);
    }
}
