//! When a client's message may go upstream.
//!
//! What a message does can depend on replies that are still to come. PostgreSQL skips it after an error, and
//! ignores a `Sync` while a `COPY` reads its data. Where that matters, the message waits for those replies.
//!
//! Only a `Sync` amid the data of a `COPY` cannot wait, since PostgreSQL says nothing as long as all is well.
//! If the `COPY` fails, it answers those that it had not read yet. They are counted up to a mark of ours, and
//! sent again behind it.
//!
//! Invariant: each batch that is listed gets one `ReadyForQuery`, and no other comes.

use tributary_scan::as_name;
use tributary_upstream::put_message;
use tributary_value::{SqlError, SqlState};

use super::{Batch, Conversation, End, Reply, Statement, close_own_portal};
use crate::codec::Body;

/// The reason that we give for failing a `COPY`, which PostgreSQL repeats unless that had failed already.
const INTRUSION: &str = "Tributary was sent an unexpected message during COPY from stdin";

#[derive(Clone, Copy, PartialEq)]
pub enum Turn {
    Now,
    Later,
    /// PostgreSQL would ignore it.
    Never,
}

/// How far a `COPY FROM STDIN` has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Copying {
    #[default]
    No,
    /// The last message that was sent may begin one.
    Maybe,
    Reading,
    /// The end of its data has been sent.
    Ending,
    /// With the count of `ReadyForQuery`s since.
    Failed {
        readies: usize,
        is_marked: bool,
    },
    /// Data goes both ways, as in replication.
    Streaming,
}

impl Conversation {
    /// For the client's next message, or the start of it.
    pub fn turn_of(&mut self, message: &[u8]) -> Turn {
        if self.copying == Copying::Maybe && self.is_settled() {
            self.copying = Copying::No;
        }
        let is_skipping =
            self.batches.back().is_some_and(|it| it.is_skipping && it.end == End::Open);
        match (self.copying, message[0]) {
            (Copying::Streaming, _) | (Copying::Reading, b'c' | b'd' | b'f' | b'H' | b'S') => {
                Turn::Now
            }
            (Copying::Reading, _) => {
                put_message(&mut self.to_send, b'f', &[INTRUSION.as_bytes(), b"\0"]);
                self.copying = Copying::Ending;
                Turn::Later
            }
            (Copying::Failed { .. }, _) => Turn::Later,
            (Copying::Maybe | Copying::Ending, _) => self.await_replies(),
            (Copying::No, b'c' | b'd' | b'f') => Turn::Never,
            (Copying::No, b'H') if !self.is_mid_batch() => Turn::Never,
            (Copying::No, b'B'..=b'F' | b'H' | b'P' | b'Q') if is_skipping => Turn::Never,
            (Copying::No, _) if !self.is_settled() && self.rests_on_replies(message) => {
                self.await_replies()
            }
            (Copying::No, _) => Turn::Now,
        }
    }

    /// Whether PostgreSQL has asked for data.
    pub fn is_copying(&self) -> bool {
        self.copying == Copying::Reading
    }

    /// Whether PostgreSQL has no more to say until it is sent more.
    pub fn is_settled(&self) -> bool {
        let waits = |it: &Batch| it.end == End::Open && (it.unanswered == 0 || it.is_skipping);
        self.batches.front().is_none_or(waits)
    }

    /// Whether PostgreSQL may be waiting in a transaction, though not all its replies have been read.
    pub fn may_idle_in_block(&self) -> bool {
        (self.in_block || self.batches.iter().any(|it| it.has_more_than_queries))
            && !self.is_mid_batch()
    }

    fn await_replies(&mut self) -> Turn {
        if self.is_mid_batch() && !std::mem::replace(&mut self.has_flushed, true) {
            put_message(&mut self.to_send, b'H', &[]);
            self.note_our_flush();
        }
        Turn::Later
    }

    pub fn note_our_flush(&mut self) {
        self.batches.back_mut().into_iter().for_each(|it| it.is_prompted = true);
    }

    /// For a `Flush` of the client's own. Returns whether it is of the batch that PostgreSQL is answering.
    pub fn note_flush(&mut self) -> bool {
        self.batches.back_mut().into_iter().for_each(|it| it.unflushed = 0);
        self.batches.len() == 1
    }

    /// Whether it would destroy a statement that only we have, or use what may not be there.
    fn rests_on_replies(&self, message: &[u8]) -> bool {
        let name_in = |body| as_name(Body(body).name().unwrap_or_default());
        match (message[0], &message[5..]) {
            (b'P', [0, ..]) if self.withheld.has_leftover => true,
            (b'Q', _) | (b'P', [0, ..]) | (b'C', b"S\0") => self.withheld.has_statement,
            (b'C', [b'S', name @ ..]) => {
                self.statements.get(name_in(name)).is_some_and(Statement::is_own)
            }
            (b'E', [0, ..]) | (b'D', b"P\0") => self.withheld.portal.is_some(),
            (b'D', [b'S', name @ ..]) => self.may_lack(name_in(name)),
            (b'B', body) => {
                let mut body = Body(body);
                body.name().is_ok() && self.may_lack(name_in(body.0))
            }
            _ => false,
        }
    }

    /// Whether a statement was last parsed by an earlier batch, which may yet fail.
    fn may_lack(&self, name: &[u8]) -> bool {
        if name.is_empty() && self.withheld.has_leftover {
            return true;
        }
        let parses = |batch: &&Batch| batch.parses.iter().rev().any(|it| *it.name == *name);
        self.statements.get(name).is_none_or(|it| it.may_be_freed)
            && self.batches.iter().rfind(parses).is_some_and(|it| it.end != End::Open)
    }

    /// After an error in mid-batch that PostgreSQL did not make there: the rest is skipped, up to the `Sync`.
    pub fn skip_to_sync(&mut self) {
        let batch = self.open_batch();
        (batch.is_skipping, batch.has_failed) = (true, true);
    }

    /// Sends the mark behind a `COPY` that has failed. No message may be half sent.
    pub fn mark_failed_copy(&mut self) {
        if let Copying::Failed { is_marked: is_marked @ false, .. } = &mut self.copying {
            *is_marked = true;
            put_message(&mut self.to_send, b'S', &[]);
            close_own_portal(&mut self.to_send);
            put_message(&mut self.to_send, b'H', &[]);
        }
    }

    /// `None` if there is more to a reply than what it says of a `COPY`.
    pub(super) fn receive_for_copy(&mut self, message: &[u8]) -> Option<Reply> {
        let violation =
            |what| Some(Reply::Fatal(SqlError::new(SqlState::PROTOCOL_VIOLATION, what)));
        match (&mut self.copying, message[0]) {
            (_, b'G') => {
                let is_last = |it: &Batch| {
                    matches!((it.end, it.unanswered), (End::Query, 0) | (End::Open, 1))
                };
                if self.batches.len() != 1 || !is_last(&self.batches[0]) {
                    return violation(
                        "messages were sent behind a COPY that Tributary did not foresee",
                    );
                }
                self.copying = Copying::Reading;
            }
            (_, b'W') => self.copying = Copying::Streaming,
            (Copying::Streaming, b'Z') => self.copying = Copying::No,
            (Copying::Ending, b'C') => self.copying = Copying::Maybe,
            (Copying::Ending, b'E')
                if message.windows(INTRUSION.len()).any(|it| it == INTRUSION.as_bytes()) =>
            {
                return violation(INTRUSION);
            }
            (Copying::Reading | Copying::Ending, b'E') => {
                self.copying = Copying::Failed { readies: 0, is_marked: false };
            }
            (Copying::Failed { readies, .. }, b'Z') => {
                *readies += 1;
                return Some(Reply::Hide);
            }
            (&mut Copying::Failed { readies, .. }, b'3') => {
                self.copying = Copying::No;
                // The last was for the mark's own `Sync`, and a simple query's own is among the others.
                self.batches[0].end = End::Open;
                for _ in 1..readies {
                    self.open_batch().end = End::Sync;
                    put_message(&mut self.to_send, b'S', &[]);
                }
                return Some(Reply::Hide);
            }
            _ => {}
        }
        None
    }
}
