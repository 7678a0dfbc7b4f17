//! What `now()` would be, for a read that PostgreSQL does not run.
//!
//! Each vetting reads PostgreSQL's clock, and this node's own counts on from there. In a transaction
//! `now()` stands still, so PostgreSQL is asked when that began.
//!
//! Invariant: the range holds PostgreSQL's time, unless its clock was set within the last second.

use std::ops::RangeInclusive;

use tokio::time::Instant;

use super::{Attempt, Draft, OrRelay, Stop, Toll};
use crate::relay::{Client, RelayedSession, vet};

/// Two clocks that are being slewed differ by less than one part in this many.
const DRIFT: i64 = 500;

impl<C: Client> RelayedSession<'_, C> {
    /// Where PostgreSQL's clock is, in microseconds since 1970.
    pub(super) fn postgres_time(&self) -> Option<RangeInclusive<i64>> {
        let (vetted, now) = (self.standing.vetting()?, self.freshness().now());
        let [least, most] =
            [vetted.answered, vetted.asked].map(|it| now.since(it).as_micros() as i64);
        Some(vetted.time? + least - least / DRIFT..=vetted.time? + most + most / DRIFT + 1)
    }

    /// The same for `now()`, in the batch that has made this `draft`.
    pub(super) async fn transaction_time(
        &mut self,
        draft: &mut Draft,
    ) -> Attempt<RangeInclusive<i64>> {
        if draft.begin.is_none() && !self.talk.in_upstream_block() {
            // A batch is one transaction.
            draft.time = draft.time.take().or_else(|| self.postgres_time());
            return draft.time.clone().or_relay();
        }
        self.begin_upstream(draft)?;
        let time = match self.standing.served().and_then(|it| it.block_time) {
            Some(time) => time,
            None => Box::pin(self.ask_block_time()).await?.or_relay()?,
        };
        self.standing.served_mut().or_relay()?.block_time = Some(time);
        Ok(time..=time)
    }

    pub(super) async fn ask_block_time(&mut self) -> Attempt<Option<i64>> {
        let question = format!("SELECT {}", vet::time("now"));
        let (began, answer) = (Instant::now(), self.inquire(&question).await?);
        self.pay(Toll::Brief, began.elapsed());
        match (answer, self.talk.status()) {
            (answer, b'T') => {
                Ok(answer.ok().and_then(|rows| vet::micros(rows.first()?.first()?.as_ref()?)))
            }
            // A vetting calls the same functions, so only a cancellation or a timeout leads here.
            (Err(error), b'E') => Err(Stop::Cancelled(error)),
            _ => Err(Stop::Ended),
        }
    }
}
