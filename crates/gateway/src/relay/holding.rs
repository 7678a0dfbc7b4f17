//! What a relayed result's wait for the caches needs of its session: whether it wants that, and that it seems busy.
//!
//! Invariant: PostgreSQL counts none of a long wait as a transaction's idleness, and all that follows it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::timeout;
use tributary_upstream::put_message;

use super::buffers::poll_drain;
use super::commands::has_word;
use super::local::Attempt;
use super::vet::{MONOTONIC, is_off};
use super::{Client, RelayedSession};

/// Most waits are shorter, and so cost PostgreSQL no message.
const BRIEF: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Holding {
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

impl<C: Client> RelayedSession<'_, C> {
    /// Waits until the output is `shown`. Any message stops `idle_in_transaction_session_timeout` until the next `Sync`.
    pub(super) async fn await_as_busy(&mut self, shown: impl Future<Output = ()>) {
        let mut shown = pin!(shown);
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
