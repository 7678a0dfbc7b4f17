//! A batch of our own behind the client's, which asks whether that has changed the session.
//!
//! Invariant: it runs outside any transaction of the client's, so its failure changes nothing.

use bytes::Bytes;
use tributary_upstream::{Message, Rows, put_message};

use super::{Batch, Conversation, End, Reply, Seal, put_own_statement};
use crate::relay::vet::{RECHECK, STATEMENTS};
use crate::relay::{astray, is_fatal};

impl Conversation {
    /// Whether all that PostgreSQL has yet to answer is one whole batch of queries that may run code, after
    /// which it will be outside any transaction.
    pub fn awaits_only_queries(&self) -> bool {
        let only = self.batches.front().filter(|_| self.batches.len() == 1 && !self.in_block);
        only.is_some_and(|it| {
            it.end != End::Open && !it.has_more_than_queries && it.runs_code() && !it.is_pure()
        })
    }

    /// Sends [`RECHECK`] behind such a batch.
    pub fn recheck(&mut self, seal: Seal) {
        let lists =
            self.has_answerable_names() || self.pending_parses().any(|it| !it.name.is_empty());
        let out = &mut self.to_send;
        seal.put(out);
        put_own_statement(
            out,
            [RECHECK.as_str(), if lists { STATEMENTS } else { "" }].concat().as_bytes(),
        );
        put_message(out, b'S', &[]);
        self.batches.push_back(Batch {
            end: End::Sync,
            recheck: Some(Rows::new()),
            seal: Some(seal),
            ..Batch::default()
        });
    }

    /// Whether that is all that is left to be answered.
    pub fn is_rechecking(&self) -> bool {
        self.batches.len() == 1 && self.batches[0].recheck.is_some()
    }

    /// `None` unless the message is in reply to it.
    pub(super) fn receive_recheck(&mut self, message: &[u8]) -> Option<Reply> {
        let Batch { recheck: Some(rows), seal, has_failed, .. } = self.batches.front_mut()? else {
            return None;
        };
        seal.take_if(|seal| seal.is_in(message));
        match message[0] {
            b'D' | b'Z' if seal.is_some() && !*has_failed => return Some(Reply::Fatal(astray())),
            b'D' => rows
                .extend(Message { tag: b'D', body: Bytes::copy_from_slice(&message[5..]) }.row()),
            b'E' if !is_fatal(message) => *has_failed = true,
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
