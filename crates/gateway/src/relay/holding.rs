//! Holding a session's output until every node's caches show what it tells of.
//!
//! Invariants: a write is acknowledged only if it was committed before any move to another primary had settled.
//! PostgreSQL counts none of a long wait as a transaction's idleness, and all that follows it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tributary_follow::{LEASE, Need};
use tributary_host::Bug;
use tributary_host::workers::Presence;
use tributary_scan::{Effects, has_word};
use tributary_upstream::put_message;
use tributary_value::{SqlError, SqlState};

use super::buffers::poll_drain;
use super::local::{Attempt, HeldResult};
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
    /// Where the output begins to tell of a commit that may have been made on a former primary.
    unconfirmed: Option<usize>,
    /// If what is owed is only for the sake of one query's result.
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

fn moved() -> SqlError {
    let message = "the cluster has been given another address for PostgreSQL";
    SqlError::new(SqlState::ADMIN_SHUTDOWN, message)
}

impl<C: Client> RelayedSession<'_, C> {
    /// Holds the output until every node shows what was committed.
    pub(super) fn owe(&mut self, committed: Effects) {
        let (freshness, owed) = (self.freshness(), &mut self.holding.owed);
        // Roles are shared by all databases.
        if committed.defines && freshness.may_hide_commits() {
            *owed = Some(Need::Everything);
        } else if committed.writes && self.login.is_in_database && freshness.do_results_wait() {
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

    /// Whether a commit would have to be [confirmed](Self::confirm_commits) by others, so that a read had better not pass for one.
    pub(super) fn doubts_writes(&self) -> bool {
        self.shared().cluster.bound().is_none() && !self.may_risk(Risk::MinorityWrites)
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
    pub(super) fn acknowledge(&mut self, committed: Effects, start: usize) {
        if committed.writes && !self.may_risk(Risk::MinorityWrites) {
            self.holding.unconfirmed.get_or_insert(start);
        }
        self.owe(committed);
    }

    /// Takes back what the output tells of commits, unless they were made before any move had settled. A bound
    /// that is found after them shows that, since this node's catalog then has every change that has settled.
    pub(super) async fn confirm_commits(&mut self) -> Result<(), Ended> {
        let Some(start) = self.holding.unconfirmed.take() else { return Ok(()) };
        let cluster = &self.shared().cluster;
        let found = async {
            while !matches!(timeout(WAKING, cluster.find_bound()).await, Ok(Ok(_))) {
                if cluster.is_cut_off() {
                    return false;
                }
                sleep(BRIEF).await;
            }
            true
        };
        let error = if cluster.bound().is_none() && !Box::pin(found).await {
            cut_off(SqlState::OUTCOME_UNKNOWN, "so a write may be lost")
        } else if self.has_moved() {
            moved()
        } else {
            return Ok(());
        };
        self.out.take_back(start);
        Err(self.end_for(error))
    }

    /// Ends a session whose server is no longer the one that is followed. Nobody else would see its writes,
    /// so it may neither send another nor be told of one.
    pub(super) fn check_address(&mut self) -> Result<(), Ended> {
        if self.has_moved() { Err(self.end_for(moved())) } else { Ok(()) }
    }

    fn has_moved(&mut self) -> bool {
        let cluster = &self.shared().cluster;
        if self.login.address_checked != cluster.catalog_version() {
            let catalog = cluster.catalog();
            catalog.upstream.iter().for_each(|it| self.talk.note_labels(it.stamp_of_labels()));
            let now = catalog.upstream.as_ref().map(|upstream| &upstream.server);
            // Whether its commits wait for the caches was settled by the database that was followed at its login.
            if now.is_some_and(|it| {
                !it.is_at(self.login.server) || it.database != self.login.server.database
            }) {
                return true;
            }
            self.login.address_checked = catalog.version;
        }
        self.freshness().is_left_behind()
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
        let is_leaving = self.holding.has_said_goodbye || self.front.has_finished;
        if self.talk.may_idle_in_block() && !(is_leaving || self.login.is_for_replication) {
            if timeout(BRIEF, &mut shown).await.is_ok() {
                return;
            }
            if let Some(backend) =
                self.back.wire.as_mut().filter(|_| self.front.requests.passing == 0)
            {
                put_message(&mut self.talk.to_send, b'H', &[]);
                self.holding.has_stopped_timer = true;
                // Whatever does not go at once goes with the next exchange, which also notices a failure.
                poll_fn(|context| {
                    let unsent = (&mut self.talk.to_send, &mut self.back.is_unflushed);
                    _ = poll_drain(&mut backend.stream, unsent, context);
                    Poll::Ready(())
                })
                .await;
            }
        }
        shown.await;
    }

    fn must_ask_if_monotonic(&self) -> bool {
        self.holding.may_opt_out
            && self.standing.monotonic().is_none()
            && self.talk.status() != b'E'
    }

    pub(super) fn has_chores_of_holding(&self) -> bool {
        self.holding.has_stopped_timer || self.must_ask_if_monotonic()
    }

    pub(super) async fn do_chores_of_holding(&mut self) -> Attempt<()> {
        if std::mem::take(&mut self.holding.has_stopped_timer) {
            self.sync().await?;
        }
        if self.must_ask_if_monotonic() {
            // Unlike a vetting, this takes no snapshot. It fails if the session has never had the setting.
            let shown = self.inquire(&format!("SHOW {MONOTONIC}")).await?;
            self.holding.may_opt_out = shown.is_ok();
            let is_monotonic = !shown.iter().flatten().flatten().flatten().any(|it| is_off(it));
            self.standing.doubt(false).shown_monotonic = Some(is_monotonic);
            if is_monotonic {
                // It may not have been noting what it read.
                self.seen = self.freshness().floor();
            }
        }
        Ok(())
    }
}
