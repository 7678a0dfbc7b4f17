//! Holding a session's output until every node's caches show what it tells of.
//!
//! Invariants: a node that is cut off acknowledges no write, since the others may have moved to another primary.
//! PostgreSQL counts none of a long wait as a transaction's idleness, and all that follows it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::{Instant, sleep, timeout};
use tributary_follow::{LEASE, Need};
use tributary_host::Bug;
use tributary_host::workers::Presence;
use tributary_upstream::put_message;
use tributary_value::{SqlError, SqlState};

use super::buffers::poll_drain;
use super::commands::has_word;
use super::local::{Attempt, HeldResult};
use super::scan::Effects;
use super::vet::{MONOTONIC, is_off};
use super::{Client, Ended, RelayedSession};
use crate::Risk;

/// Most waits are shorter, and so cost PostgreSQL no message.
const BRIEF: Duration = Duration::from_millis(20);
/// A node that was only paused has heard from the sequencer again by then.
const WAKING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Holding {
    /// What every node has to show before the output is sent.
    pub owed: Option<Need>,
    /// If that is only for the sake of one query's result.
    pub result: Option<HeldResult>,
    /// Whether its login had `tributary.monotonic_reads` off, or a statement has named that.
    pub may_opt_out: bool,
    pub has_stopped_timer: bool,
    /// Whether a `Terminate` was relayed. Any more would be met by a reset, which drops unsent replies.
    pub has_said_goodbye: bool,
}

impl Holding {
    /// For a statement that is relayed.
    pub fn note(&mut self, text: &[u8]) {
        self.may_opt_out |= has_word(text, "monotonic_reads");
    }
}

fn cut_off(state: SqlState, consequence: &str) -> SqlError {
    SqlError::new(state, format!("this node cannot reach a majority of its cluster, {consequence}"))
        .with_detail("The other nodes may have moved to another primary.")
        .with_hint("Connect to another node, or start this one with --allow minority-writes.")
}

impl<C: Client> RelayedSession<'_, C> {
    /// Holds the output until every node shows what was committed.
    pub(super) fn owe(&mut self, committed: Effects) {
        let (freshness, owed) = (self.freshness(), &mut self.holding.owed);
        // Roles are shared by all databases.
        if committed.defines && freshness.may_hide_commits() {
            *owed = Some(Need::Everything);
        } else if committed.writes && self.is_in_database && freshness.do_results_wait() {
            *owed = (*owed).max(Some(Need::Tables));
        }
    }

    /// The same for a commit of anyone's that the output may show.
    pub(super) fn owe_what_is_shown(&mut self) {
        self.owe(Effects { writes: self.owes_what_is_shown(), ..Effects::default() });
    }

    /// The wait would hide these bugs of a session's own floor, which is all that is left in mid-transaction.
    pub(super) fn owes_what_is_shown(&self) -> bool {
        let host = &self.shared().host;
        !host.has_bug(Bug::PendingTablesUntold) && !host.has_bug(Bug::SnapshotIgnored)
    }

    pub(super) fn refuses_writes(&self) -> bool {
        self.shared().cluster.is_cut_off() && !self.may_risk(Risk::MinorityWrites)
    }

    /// For a node that seems to be cut off, as it also does for a moment after a pause.
    pub(super) async fn await_touch(&mut self) {
        let (now, noticed) = (Instant::now(), &self.shared().relaying.cut_off);
        let first = noticed.lock().filter(|it| now - it[1] < LEASE).map_or(now, |it| it[0]);
        *noticed.lock() = Some([first, now]);
        while self.refuses_writes() && first.elapsed() < WAKING {
            sleep(BRIEF).await;
        }
    }

    /// For a message that would write, and has not been sent. PostgreSQL rolls back what is open. Unless it `is_first`,
    /// the client takes the error for that of an earlier request.
    pub(super) fn refuse_write(&mut self, is_first: bool) -> Ended {
        let state = if is_first { SqlState::REFUSED } else { SqlState::OUTCOME_UNKNOWN };
        self.end_for(cut_off(state, "so it relays no writes"))
    }

    /// For the session's own commit, which the output tells of from `start` on.
    pub(super) fn acknowledge(&mut self, committed: Effects, start: usize) -> Result<(), Ended> {
        if committed.writes && self.refuses_writes() {
            self.out.take_back(start);
            return Err(self.end_for(cut_off(SqlState::OUTCOME_UNKNOWN, "so a write may be lost")));
        }
        self.owe(committed);
        Ok(())
    }

    pub(super) async fn await_owed(&mut self) {
        if let Some(need) = self.holding.owed {
            Box::pin(self.await_as_busy(self.freshness().await_everywhere(need))).await;
            self.holding.owed = None;
        }
    }

    /// Waits until the output is `shown`. Any message stops `idle_in_transaction_session_timeout` until the next `Sync`.
    pub(super) async fn await_as_busy(&mut self, shown: impl Future<Output = ()>) {
        let (canceller, freshness) = (self.canceller.clone(), self.freshness());
        let mut shown = pin!(async {
            let Some(hang_up) = canceller.hang_up.get() else { return shown.await };
            let mut shown = pin!(shown);
            tokio::select! {
                biased;
                () = &mut shown => return,
                () = hang_up.passes(Presence::Sending) => freshness.tell_of_orphan(),
            }
            shown.await;
        });
        let is_leaving = self.holding.has_said_goodbye || self.has_finished;
        if self.talk.may_idle_in_block() && !(is_leaving || self.is_for_replication) {
            if timeout(BRIEF, &mut shown).await.is_ok() {
                return;
            }
            if let Some(backend) = self.backend.as_mut().filter(|_| self.requests.passing == 0) {
                put_message(&mut self.talk.to_send, b'H', &[]);
                self.holding.has_stopped_timer = true;
                // Whatever does not go at once goes with the next exchange, which also notices a failure.
                poll_fn(|context| {
                    let unsent = (&mut self.talk.to_send, &mut self.is_unflushed[1]);
                    _ = poll_drain(&mut backend.stream, unsent, context);
                    Poll::Ready(())
                })
                .await;
            }
        }
        shown.await;
    }

    fn must_ask_if_monotonic(&self) -> bool {
        self.holding.may_opt_out && !self.reader.knows_if_monotonic() && self.talk.status() != b'E'
    }

    pub(super) fn has_chores_of_holding(&self) -> bool {
        self.holding.has_stopped_timer || self.must_ask_if_monotonic()
    }

    pub(super) async fn do_chores_of_holding(&mut self) -> Attempt<()> {
        if std::mem::take(&mut self.holding.has_stopped_timer) {
            let mut aside = BytesMut::new();
            self.sync(&mut aside).await?;
            self.out.0.extend_from_slice(&aside);
        }
        if self.must_ask_if_monotonic() {
            // Unlike a vetting, this takes no snapshot. It fails if the session has never had the setting.
            let mut aside = BytesMut::new();
            let shown = self.inquire(&format!("SHOW {MONOTONIC}"), &mut aside).await?;
            self.out.0.extend_from_slice(&aside);
            self.holding.may_opt_out = shown.is_ok();
            let is_monotonic = !shown.iter().flatten().flatten().flatten().any(|it| is_off(it));
            self.reader.shown_monotonic = Some(is_monotonic);
            if is_monotonic {
                // It may not have been noting what it read.
                self.seen = self.freshness().floor();
            }
        }
        Ok(())
    }
}
