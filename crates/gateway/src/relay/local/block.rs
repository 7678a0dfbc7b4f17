//! Answering inside a client's transaction.
//!
//! PostgreSQL is spared a transaction only if one batch has all of it, or PostgreSQL is lost.
//!
//! Invariant: any other is open in PostgreSQL before anything in it is answered here. It holds the locks that
//! its reads would have taken there, and fails there when the client is told of an error.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::time::Instant;
use tributary_follow::Floor;
use tributary_scan::Traits;

use super::{Attempt, Draft, OrRelay, Stop, Toll, require};
use crate::codec::{Body, messages};
use crate::relay::asking::is_interruption;
use crate::relay::conversation::{put_own_plan, put_own_statement};
use crate::relay::routes::Route;
use crate::relay::{Client, Ended, RelayedSession};

/// A syntax error, which says in PostgreSQL's log why it was sent.
const FAIL: &str = "failed while Tributary held the statement";
/// PostgreSQL counts a transaction as idle while it is answered here, but for no more than this.
const UNHEARD: Duration = Duration::from_millis(10);
/// Outside one, it is for no more than one part in so many of the session's timeout. Long ones then cost no hit anything.
const IDLE_SHARE: u32 = 100;

/// The transaction that PostgreSQL has open.
#[derive(Default)]
pub(super) struct Block {
    /// The first read to be served in it, whose account has its locks and its hits.
    pub opener: Option<Arc<Route>>,
    /// Whether that would not have paid, so that its other cheap reads are left to PostgreSQL too.
    pub is_left: bool,
    /// Whether a statement has looked as if it wrote, locked or set something.
    pub is_spoiled: bool,
}

/// A `BEGIN` that PostgreSQL has not been sent.
#[derive(Default)]
pub(super) struct Begin {
    pub text: Bytes,
    /// Where the messages after it start in its batch.
    pub until: usize,
    /// Whether one of those looks like the end of the transaction.
    pub may_end: bool,
}

impl<C: Client> RelayedSession<'_, C> {
    /// Of each statement that these messages parse or bind.
    pub(in crate::relay) fn traits_in(&mut self, batch: &[u8]) -> impl Iterator<Item = Traits> {
        messages(batch).filter_map(|message| {
            let mut body = Body(&message[5..]);
            match (message[0], body.name().and(body.name())) {
                (b'P', Ok(text)) => Some(Traits::of(text)),
                (b'B', Ok(name)) => self.talk.statement(name).map(|it| it.traits.clone()),
                _ => None,
            }
        })
    }

    /// Stops a batch whose `BEGIN` PostgreSQL lacks, so that it is sent ahead.
    pub(super) fn begin_upstream(&self, draft: &Draft) -> Attempt<()> {
        let Some(begin) = draft.begin.as_ref().filter(|_| self.back.lost.is_none()) else {
            return Ok(());
        };
        self.trust_named_control(draft)?;
        Err(Stop::Unbegun(begin.until))
    }

    /// A function may have put any statement under the name of a `BEGIN` or a `COMMIT`.
    pub(super) fn trust_named_control(&self, draft: &Draft) -> Attempt<()> {
        if draft.has_named_control && self.talk.may_have_freed {
            require(!self.talk.has_other_encoding)?;
            return Err(Stop::Unvetted);
        }
        Ok(())
    }

    /// Whether a read of these `relations` has to [lock](Self::lock) them first.
    pub(super) fn must_lock(&self, relations: &[u32], draft: &Draft) -> Attempt<bool> {
        if draft.begin.as_ref().is_some_and(|begin| !begin.may_end) {
            self.begin_upstream(draft)?;
        }
        if self.back.lost.is_some() {
            return Ok(false);
        } else if !self.talk.in_upstream_block() {
            let timeout = self.standing.vetting().map(|it| it.idle_timeout);
            let timeout = timeout.filter(|it| !it.is_zero());
            return timeout.map_or(Ok(false), |it| self.be_heard(UNHEARD.max(it / IDLE_SHARE)));
        } else if !relations.iter().all(|oid| self.talk.locked.contains(oid)) {
            return self.look_for_loss().map(|()| true);
        }
        self.be_heard(UNHEARD)
    }

    /// For a read that needs no lock. It stops unless PostgreSQL has heard from the session `within` that time.
    fn be_heard(&self, within: Duration) -> Attempt<bool> {
        let is_heard = self.reader.heard.is_some_and(|it| it.elapsed() < within);
        if is_heard || self.errand.has_knocked { Ok(false) } else { Err(Stop::Unheard) }
    }

    /// A session that allows old answers outlives PostgreSQL only if it finds the loss before it relays anything.
    pub(super) fn look_for_loss(&self) -> Attempt<()> {
        let is_known = self.back.lost.is_some() || self.errand.has_knocked;
        if is_known || self.staleness().is_zero() { Ok(()) } else { Err(Stop::Unheard) }
    }

    /// Sends an empty batch, which shows each side that the other is there.
    pub(super) async fn knock(&mut self) -> Attempt<()> {
        let freshness = self.freshness();
        let may_outlive = !self.staleness().is_zero() && self.talk.is_block_blank();
        let is_there = tokio::select! {
            biased;
            answer = self.collect(b"") => match answer {
                Ok(Err(error)) => return Err(Stop::Cancelled(error)),
                answer => answer.is_ok(),
            },
            () = freshness.until_late(), if may_outlive => false,
        };
        (self.reader.heard, self.errand.has_knocked) = (Some(Instant::now()), true);
        if is_there { Ok(()) } else { Ok(self.lose_upstream().await?) }
    }

    /// Has PostgreSQL plan a query, which locks its `relations` as running it would. The read must then show
    /// what those who held the locks have committed, even if they had let go already: while the transaction
    /// has its locks, a table that is written only under `LOCK TABLE` must not be seen to change.
    pub(super) async fn lock(
        &mut self,
        route: &Arc<Route>,
        (definition, binding): (&[u8], Option<&[u8]>),
        relations: &[u32],
    ) -> Attempt<()> {
        let (mut plan, began) = (BytesMut::new(), Instant::now());
        put_own_plan(&mut plan, definition, binding);
        let answer = self.inquire_after(&plan, "SELECT pg_catalog.pg_current_snapshot()").await?;
        let snapshot = match answer {
            Err(error) if is_interruption(&error) || self.talk.status() == b'E' => {
                return Err(Stop::Cancelled(error));
            }
            // The client's own statement may not fail, as when it was prepared with other types.
            answer => answer.or_relay()?.pop().and_then(|mut row| row.pop()??.parse().ok()),
        };
        if self.standing.is_monotonic() && self.staleness().is_zero() {
            self.seen = Floor { moment: self.freshness().now(), snapshot };
            self.freshness().look_ahead(&self.seen);
        }
        self.reader.heard = Some(Instant::now());
        self.talk.locked.extend(relations);
        let (price, shared) = (self.pay(Toll::Lock, began.elapsed()), self.shared());
        let opener = self.reader.block.opener.get_or_insert_with(|| route.clone());
        opener.account(shared).note_lock_in_block(price);
        Ok(())
    }

    /// Both of those, for the tables of a cache.
    pub(super) async fn lock_tables(&mut self, route: &Arc<Route>, draft: &Draft) -> Attempt<()> {
        let tables = &route.cached.as_ref().or_relay()?.tables;
        if !self.must_lock(tables, draft)? {
            return Ok(());
        }
        Box::pin(self.lock(route, (&route.definition, None), tables)).await?;
        // The wait may have outlasted the node's lease, or the session's vetting.
        self.note_lapse();
        self.permit(route).map(drop)
    }

    /// Leaves the client's transaction, if it has one, as an error of PostgreSQL's own would.
    pub(super) async fn fail_block(&mut self, begin: Option<Begin>) -> Result<(), Ended> {
        match begin {
            Some(begin) => put_own_statement(&mut self.talk.to_send, &begin.text),
            None if self.talk.status() == b'T' => {}
            None => return Ok(()),
        }
        _ = self.ask(FAIL).await?;
        // A cancellation may have ended the `BEGIN`. Nothing may run outside the transaction.
        if self.talk.status() == b'E' { Ok(()) } else { Err(Ended) }
    }
}
