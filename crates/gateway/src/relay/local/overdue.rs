//! Counting the wait of a relayed result against its `statement_timeout`, which PostgreSQL cannot do.
//!
//! A result that every node does not show yet cannot be sent early, so its statement fails instead. The wait
//! alone never fails it, since a node that is cut off could then answer nothing under a short timeout.
//!
//! Invariant: such a statement has committed nothing. Either its transaction fails too, or it is proven to
//! have only read.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tributary_follow::LEASE;
use tributary_scan::Effects;

use crate::codec::messages;
use crate::relay::conversation::Finished;
use crate::relay::routes::Route;
use crate::relay::{Client, Ended, RelayedSession, statement_timed_out};

/// A result may be this late. A barrier that passes takes less, so it costs no question about the timeout.
const SLACK: Duration = Duration::from_millis(150);

/// The result of a batch that has run one query, and nothing else.
pub struct HeldResult {
    route: Arc<Route>,
    began: Instant,
    /// Where the output has the part of its reply that has not been sent.
    reply: Range<usize>,
}

impl HeldResult {
    pub fn at(self, reply: Range<usize>) -> HeldResult {
        HeldResult { reply, ..self }
    }
}

impl<C: Client> RelayedSession<'_, C> {
    /// For a batch that has just `finished`, if nothing else is held or under way.
    pub(in crate::relay) fn lone_result(&self, finished: &Finished) -> Option<HeldResult> {
        let timed = finished.timed.as_ref().filter(|it| it.is_alone)?;
        let is_harmless = self.talk.in_upstream_block()
            || finished.effects == Effects { reads: true, ..Effects::default() };
        (finished.is_only_queries
            && is_harmless
            && !(finished.has_failed || self.front.has_finished)
            && self.holding.owed.is_none()
            && self.script.is_empty()
            && (self.talk.is_idle() || self.talk.is_rechecking()))
        .then(|| HeldResult {
            route: timed.route.clone(),
            began: timed.sent - timed.waited,
            reply: 0..0,
        })
    }

    /// As [`Self::await_owed`], but the `held` result gives way to an error when its time is up.
    pub(in crate::relay) async fn await_owed_in_time(
        &mut self,
        held: HeldResult,
    ) -> Result<(), Ended> {
        let Some(need) = self.holding.owed.take() else { return Ok(()) };
        let mut shown = pin!(self.freshness().await_everywhere(need));
        let earliest = Instant::now().max(held.began + LEASE) + SLACK;
        if timeout_at(earliest, self.await_as_busy(&mut shown)).await.is_ok() {
            return Ok(());
        }
        match Box::pin(self.timeout_of(&held)).await {
            Ok(Some(timeout)) => {
                match timeout_at(held.began + timeout + SLACK, self.await_as_busy(shown)).await {
                    Ok(()) => Ok(()),
                    Err(_) => Box::pin(self.time_out(held.reply)).await,
                }
            }
            other => {
                self.await_as_busy(shown).await;
                other.map(drop)
            }
        }
    }

    /// `None` if the session has none, or the statement may have committed something.
    async fn timeout_of(&mut self, held: &HeldResult) -> Result<Option<Duration>, Ended> {
        // The client may have been sent the completion already.
        if !messages(&self.out.0[held.reply.clone()]).any(|it| it[0] == b'C') {
            return Ok(None);
        }
        while self.talk.is_rechecking() {
            let wire = self.back.wire.as_mut().ok_or(Ended)?;
            wire.send(&self.talk.to_send.split()).await.map_err(|_| Ended)?;
            poll_fn(|context| self.back.replies.poll_fill(&mut wire.stream, context)).await?;
            self.take_replies()?;
        }
        let status = self.talk.status();
        if self.back.replies.passing > 0 || self.back.last_words.is_some() || !self.vet().await? {
            return self.check_status(status).map(|()| None);
        }
        let vetted = self.standing.vetting().filter(|it| !it.timeout.is_zero());
        Ok(vetted.and_then(|vetted| {
            let has_only_read = || {
                let tables = held.route.plain_tables(self.shared().cluster.catalog());
                tables.is_some_and(|tables| tables.iter().all(|it| vetted.may_read(*it)))
            };
            (self.talk.in_upstream_block() || has_only_read()).then_some(vetted.timeout)
        }))
    }

    /// Puts an error in the place of the rows and the end of a `reply`.
    async fn time_out(&mut self, reply: Range<usize>) -> Result<(), Ended> {
        let (later, reply) = (self.out.0.split_off(reply.end), self.out.0.split_off(reply.start));
        for message in messages(&reply).filter(|it| !b"CDNZ".contains(&it[0])) {
            self.out.0.extend_from_slice(message);
        }
        let detail = "Its result was held until every node's caches showed what it did.";
        self.out.error(&statement_timed_out().with_detail(detail));
        self.fail_block(None).await?;
        self.catch_up_client();
        self.out.ready(self.talk.status());
        self.out.0.extend_from_slice(&later);
        Ok(())
    }
}
