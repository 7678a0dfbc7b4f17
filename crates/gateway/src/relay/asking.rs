//! Running statements of our own in a client's session.
//!
//! Invariant: PostgreSQL is idle before and after, and the client is shown none of the replies. Only what
//! follows our [`Seal`] counts as an answer. What PostgreSQL says unasked meanwhile is kept [for later](RelayedSession::catch_up_client).

use std::future::poll_fn;

use bytes::BytesMut;
use tributary_upstream::{Message, Rows, put_message};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::buffers::size_of_message;
use super::conversation::{self, Seal};
use super::{Client, Ended, RelayedSession, astray};
use crate::codec::Output;

/// No more is held of the reply to a batch of ours, as when a result has grown since it was sighted.
const COLLECTED_BYTES: usize = 16 << 20;
/// Of a savepoint whose name no client would choose.
pub const SAVE: &str = "SAVEPOINT \"tributary\x01relay\"";
pub const UNDO: &str = "ROLLBACK TO \"tributary\x01relay\"";
pub const RELEASE: &str = "RELEASE \"tributary\x01relay\"";

/// A cancellation or a timeout, which the client would have had too, and must not wait for twice.
pub fn is_interruption(error: &SqlError) -> bool {
    matches!(error.state.as_str(), "57014" | "55P03" | "40P01")
}

impl<C: Client> RelayedSession<'_, C> {
    /// Runs a query of ours in the client's session, which must be idle.
    pub(super) async fn ask(&mut self, sql: &str) -> Result<SqlResult<Rows>, Ended> {
        conversation::put_own_statement(&mut self.talk.to_send, sql.as_bytes());
        let rows = self.collect(b"D").await?;
        Ok(rows.and_then(|rows| rows.iter().map(Message::row).collect()))
    }

    /// The same for a question that the client did not ask, whose failure must leave its transaction
    /// as it was. Only a failure costs another round trip.
    pub(super) async fn inquire(&mut self, sql: &str) -> Result<SqlResult<Rows>, Ended> {
        if !self.talk.in_upstream_block() || self.talk.status() == b'E' {
            return self.ask(sql).await;
        }
        self.inquire_after(&[], sql).await
    }

    /// The same in a transaction that has not failed, after these `messages` of ours. The locks that they take stay.
    pub(super) async fn inquire_after(
        &mut self,
        messages: &[u8],
        sql: &str,
    ) -> Result<SqlResult<Rows>, Ended> {
        conversation::put_own_statement(&mut self.talk.to_send, SAVE.as_bytes());
        self.talk.to_send.extend_from_slice(messages);
        conversation::put_own_statement(&mut self.talk.to_send, sql.as_bytes());
        let answer = self.ask(RELEASE).await?;
        if self.talk.status() == b'E' {
            conversation::close_own_portal(&mut self.talk.to_send);
            conversation::put_own_statement(&mut self.talk.to_send, UNDO.as_bytes());
            // If this fails too, the client hears so from its statement, or from `check_status`.
            _ = self.ask(RELEASE).await?;
        }
        Ok(answer)
    }

    /// Adds to the output what PostgreSQL has said unasked during our questions. No reply may be half in it.
    pub(super) fn catch_up_client(&mut self) {
        if !self.front.unshown.is_empty() {
            self.out.0.extend_from_slice(&self.front.unshown.split());
        }
    }

    /// Ends a batch of ours, and returns its replies that have one of these tags.
    pub(super) async fn collect(&mut self, tags: &[u8]) -> Result<SqlResult<Vec<Message>>, Ended> {
        self.end_batch(Some(Seal(self.shared().host.random())), tags).await
    }

    /// Sends a bare `Sync`, which runs nothing that a cancellation could fail.
    pub(super) async fn sync(&mut self) -> Result<(), Ended> {
        self.end_batch(None, b"").await.map(drop)
    }

    /// For after statements of ours behind a reply that gave this `status`. If they have left the transaction
    /// failed, as a cancellation of their savepoint does, the client's `COMMIT` would roll back with no error.
    pub(super) fn check_status(&mut self, status: u8) -> Result<(), Ended> {
        if self.talk.status() == status {
            return Ok(());
        }
        let message = "the transaction was interrupted between two statements";
        self.out.fatal(&SqlError::new(SqlState::QUERY_CANCELED, message));
        Err(Ended)
    }

    async fn end_batch(
        &mut self,
        seal: Option<Seal>,
        tags: &[u8],
    ) -> Result<SqlResult<Vec<Message>>, Ended> {
        if self.back.lost.is_some() {
            return Err(Ended);
        }
        let mut batch = BytesMut::new();
        seal.inspect(|seal| seal.put(&mut batch));
        batch.extend_from_slice(&self.talk.to_send.split());
        put_message(&mut batch, b'S', &[]);
        let wire = self.back.wire.as_mut().ok_or(Ended)?;
        wire.send(&batch).await.map_err(|_| Ended)?;
        let (mut found, mut bytes, mut is_sealed) = (Ok(Vec::new()), 0, seal.is_none());
        loop {
            let size = size_of_message(&self.back.replies.buffer)?;
            let Some(size) = size.filter(|size| *size <= self.back.replies.buffer.len()) else {
                // It may wait for a lock for as long as another holds that.
                let stream = &mut self.back.wire.as_mut().ok_or(Ended)?.stream;
                let filled = poll_fn(|context| self.back.replies.poll_fill(stream, context));
                tokio::select! {
                    biased;
                    filled = filled => filled?,
                    () = self.canceller.departure() => return Err(Ended),
                }
                continue;
            };
            let whole = self.back.replies.buffer.split_to(size).freeze();
            let message = Message { tag: whole[0], body: whole.slice(5..) };
            bytes += size + size_of::<Message>();
            if message.tag == b'E' {
                self.back.last_words = Some(whole.clone());
            }
            match (message.tag, &mut found) {
                _ if seal.is_some_and(|seal| seal.is_in(&whole)) => is_sealed = true,
                // PostgreSQL can send some of these at any time, and an error is never taken for an answer.
                (tag, Ok(_)) if !is_sealed && !b"13AENS".contains(&tag) => {
                    let mut farewell = Output(BytesMut::new());
                    farewell.fatal(&astray());
                    self.back.last_words = Some(farewell.0.freeze());
                    return Err(Ended);
                }
                (b'D' | b'd', Ok(_)) if bytes > COLLECTED_BYTES => {
                    found = Err(SqlError::unsupported("so large a reply"))
                }
                (tag, Ok(found)) if is_sealed && tags.contains(&tag) => found.push(message),
                (b'E', _) => found = Err(message.error()),
                (b'A' | b'S', _) => {
                    self.seen = self.freshness().floor();
                    if message.tag == b'S' {
                        self.talk.note_setting(&message.body);
                    } else {
                        self.owe_what_is_shown();
                    }
                    self.front.unshown.extend_from_slice(&whole);
                }
                (b'Z', _) => {
                    self.talk.set_status(message.body.first().copied().unwrap_or(b'I'));
                    self.back.last_words = None;
                    return Ok(found);
                }
                _ => {}
            }
        }
    }
}
