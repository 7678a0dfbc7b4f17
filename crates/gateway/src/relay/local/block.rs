//! Answering inside a client's transaction.
//!
//! PostgreSQL is spared a transaction only if one batch has all of it, or PostgreSQL is lost.
//!
//! Invariant: any other is open in PostgreSQL before anything in it is answered here. It holds the locks that
//! its reads would have taken there, and fails there when the client is told of an error.

use bytes::{Bytes, BytesMut};
use tributary_upstream::identifier;

use super::{Attempt, Draft, OrRelay, Stop, require};
use crate::codec::{Body, messages};
use crate::relay::conversation::{put_own_definition, put_own_statement};
use crate::relay::routes::Cached;
use crate::relay::scan::{Kind, Traits};
use crate::relay::{Client, Ended, RelayedSession};

/// A syntax error, which says in PostgreSQL's log why it was sent.
const FAIL: &str = "failed while Tributary held the statement";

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
    pub(super) fn may_end_block(&mut self, rest: &[u8]) -> bool {
        messages(rest).any(|message| {
            let mut body = Body(&message[5..]);
            let kind = match (message[0], body.name().and(body.name())) {
                (b'P', Ok(text)) => Some(Traits::of(text).kind),
                (b'B', Ok(name)) => self.talk.statement(name).map(|it| it.traits.kind),
                _ => None,
            };
            matches!(kind, Some(Kind::End(_)))
        })
    }

    /// Stops a batch whose `BEGIN` PostgreSQL lacks, so that it is sent ahead.
    pub(super) fn begin_upstream(&self, draft: &Draft) -> Attempt<()> {
        let Some(begin) = draft.begin.as_ref().filter(|_| self.lost.is_none()) else {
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
        let is_open = self.talk.in_upstream_block() && self.lost.is_none();
        Ok(is_open && !relations.iter().all(|oid| self.talk.locked.contains(oid)))
    }

    /// Has PostgreSQL parse the `definition` of a query, which locks its `relations` as running it would.
    pub(super) async fn lock(&mut self, definition: &[u8], relations: &[u32]) -> Attempt<()> {
        put_own_definition(&mut self.talk.to_send, definition, None);
        let mut aside = BytesMut::new();
        let parsed = self.collect(b"", &mut aside).await?;
        self.reader.unshown.extend_from_slice(&aside);
        parsed.map_err(Stop::Cancelled)?;
        self.talk.locked.extend(relations);
        Ok(())
    }

    /// Both of those, for the tables of a cache.
    pub(super) async fn lock_tables(&mut self, cached: &Cached, draft: &Draft) -> Attempt<()> {
        if !self.must_lock(&cached.tables, draft)? {
            return Ok(());
        }
        let followed = &cached.prepared.catalog.upstream.as_ref().or_relay()?.tables;
        let read = followed.iter().filter(|(_, it)| cached.tables.contains(&it.relation.oid));
        let names = Vec::from_iter(read.map(|(name, _)| identifier(name))).join(", ");
        Box::pin(self.lock(format!("SELECT FROM {names}\0\0\0").as_bytes(), &cached.tables)).await
    }

    /// Leaves the client's transaction, if it has one, as an error of PostgreSQL's own would.
    pub(super) async fn fail_block(&mut self, begin: Option<Begin>) -> Result<(), Ended> {
        match begin {
            Some(begin) => put_own_statement(&mut self.talk.to_send, &begin.text),
            None if self.talk.status() == b'T' => {}
            None => return Ok(()),
        }
        let mut aside = BytesMut::new();
        _ = self.ask(FAIL, &mut aside).await?;
        self.out.0.extend_from_slice(&aside);
        // A cancellation may have ended the `BEGIN`. Nothing may run outside the transaction.
        if self.talk.status() == b'E' { Ok(()) } else { Err(Ended) }
    }
}
