//! A batch of our own behind the client's, which asks whether that has changed the session.
//!
//! Invariant: it runs outside any transaction of the client's, so its failure changes nothing.

use bytes::Bytes;
use tributary_upstream::{Message, Rows, put_message};

use super::{Batch, Conversation, End, OURS, Reply};
use crate::relay::is_fatal;
use crate::relay::vet::{RECHECK, STATEMENTS};

/// Its statement stays prepared.
const RECHECKING: &[u8] = b"tributary\x01recheck\0";

impl Conversation {
    /// Whether all that PostgreSQL has yet to answer is one whole batch of queries that may run code, after
    /// which it will be outside any transaction.
    pub fn awaits_only_queries(&self) -> bool {
        let only = self
            .batches
            .front()
            .filter(|_| self.batches.len() == 1 && !self.in_block && self.hidden_replies == 0);
        only.is_some_and(|it| it.end == End::Sync && !it.has_more_than_queries && it.runs_code())
    }

    /// Sends [`RECHECK`] behind such a batch.
    pub fn recheck(&mut self) {
        let lists =
            self.has_answerable_names() || self.pending_parses().any(|it| !it.name.is_empty());
        let out = &mut self.to_send;
        if self.prepared_recheck.replace(lists) != Some(lists) {
            let more = if lists { STATEMENTS } else { "" };
            put_message(out, b'C', &[b"S", RECHECKING]);
            put_message(out, b'P', &[RECHECKING, RECHECK.as_bytes(), more.as_bytes(), b"\0\0\0"]);
        }
        put_message(out, b'B', &[OURS, RECHECKING, &[0; 6]]);
        put_message(out, b'E', &[OURS, &[0; 4]]);
        put_message(out, b'S', &[]);
        self.batches.push_back(Batch {
            end: End::Sync,
            recheck: Some(Rows::new()),
            ..Batch::default()
        });
    }

    /// Whether that is all that is left to be answered.
    pub fn is_rechecking(&self) -> bool {
        self.batches.len() == 1 && self.batches[0].recheck.is_some()
    }

    /// `None` unless the message is in reply to it.
    pub(super) fn receive_recheck(&mut self, message: &[u8]) -> Option<Reply> {
        let Batch { recheck: Some(rows), has_failed, .. } = self.batches.front_mut()? else {
            return None;
        };
        match message[0] {
            b'D' => rows
                .extend(Message { tag: b'D', body: Bytes::copy_from_slice(&message[5..]) }.row()),
            // A function may have freed it.
            b'E' if !is_fatal(message) => (*has_failed, self.prepared_recheck) = (true, None),
            b'A' | b'E' | b'S' => {
                *has_failed = true;
                return Some(Reply::Show);
            }
            b'Z' => {
                let batch = self.batches.pop_front()?;
                return Some(Reply::Rechecked(batch.recheck.filter(|_| !batch.has_failed)));
            }
            _ => {}
        }
        Some(Reply::Hide)
    }
}
