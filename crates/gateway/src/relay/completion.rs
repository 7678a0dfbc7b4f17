//! Keeping back a `CommandComplete`, which a client may take to acknowledge its commit.
//!
//! PostgreSQL usually sends it together with the `ReadyForQuery`, which is held until the caches have
//! the commit. But a full buffer or a notification can come between them. And after a `Flush` of ours,
//! or for a simple query that was translated, it comes before the commit, which may yet fail.
//! Such a `Flush` also brings rows early, which PostgreSQL by itself sends only once they fill its buffer.
//!
//! Invariant: the last of a simple query reaches the output only with the end of its batch. So does any
//! other that the client has not flushed, unless PostgreSQL has more to say than that it has parsed or closed.

use bytes::BytesMut;

use super::{BACKLOG_BYTES, is_fatal};

/// What PostgreSQL is answering, if its completion has to wait.
#[derive(Clone, Copy, PartialEq)]
pub enum Answering {
    /// A simple query.
    Query,
    /// One that went in the extended protocol, to make room for a witness.
    Translated,
    /// A message of the extended protocol that no `Flush` of the client's has followed.
    Unflushed,
    /// The same, in a batch that has had a `Flush` of ours.
    Prompted,
}

/// PostgreSQL sends what it has once that is this much.
const SEND_BUFFER_BYTES: usize = 8192;

/// A `CommandComplete`, and what PostgreSQL has sent since that says nothing of another statement.
#[derive(Default)]
pub struct Completion {
    held: BytesMut,
    /// Whether the client has not asked for it. Its commit may still be to come.
    is_unasked: bool,
}

/// Whether PostgreSQL is ending the session. At a crash, it only warns.
fn is_farewell(message: &[u8]) -> bool {
    let is_shutdown = |field: &[u8]| matches!(field, b"C57P01" | b"C57P02");
    match message[0] {
        b'E' => is_fatal(message),
        b'N' => message.split(|byte| *byte == 0).any(is_shutdown),
        _ => false,
    }
}

impl Completion {
    /// Adds a reply to `out`, unless it has to wait. One that is not whole never does.
    pub fn show(&mut self, message: &[u8], answering: Option<Answering>, out: &mut BytesMut) {
        let is_waiting = !self.held.is_empty() && self.held.len() + message.len() < BACKLOG_BYTES;
        let is_early = answering == Some(Answering::Prompted)
            && (b"CDs".contains(&message[0]) || is_waiting && b"123Tnt".contains(&message[0]))
            && self.held.len() + message.len() < SEND_BUFFER_BYTES;
        match (message[0], answering) {
            _ if is_early => {
                self.is_unasked = true;
                return self.held.extend_from_slice(message);
            }
            (b'C', Some(answering)) => {
                self.release(out);
                self.is_unasked = matches!(answering, Answering::Unflushed | Answering::Prompted);
                return self.held.extend_from_slice(message);
            }
            (b'A' | b'S', _) if is_waiting => return self.held.extend_from_slice(message),
            (b'1' | b'3', Some(Answering::Unflushed | Answering::Prompted)) if is_waiting => {
                return self.held.extend_from_slice(message);
            }
            _ if self.is_unasked && is_farewell(message) => *self = Completion::default(),
            _ if self.is_unasked => self.release(out),
            // These are of the commit, which a simple query would have made first.
            (b'N', Some(Answering::Translated)) => {}
            (b'E', Some(Answering::Translated)) => *self = Completion::default(),
            _ => self.release(out),
        }
        out.extend_from_slice(message);
    }

    pub fn release(&mut self, out: &mut BytesMut) {
        out.extend_from_slice(&self.held);
        self.held.clear();
        self.is_unasked = false;
    }

    /// For the client's own `Flush`, in the batch that is being answered.
    pub fn flush(&mut self, out: &mut BytesMut) {
        if self.is_unasked {
            self.release(out);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_end_a_batch_waits() {
        let shown = |tags: &str, answering| {
            let (mut completion, mut out) = (Completion::default(), BytesMut::new());
            tags.bytes().for_each(|tag| completion.show(&[tag], answering, &mut out));
            out.extend_from_slice(b"|");
            completion.release(&mut out);
            out
        };
        assert_eq!(shown("ACNCTDCAS", Some(Answering::Query)), "ACNCTD|CAS");
        assert_eq!(shown("CE", Some(Answering::Query)), "CE|");
        assert_eq!(shown("DCN", Some(Answering::Translated)), "DN|C");
        assert_eq!(shown("DCE", Some(Answering::Translated)), "DE|");
        assert_eq!(shown("DC31", Some(Answering::Unflushed)), "D|C31");
        assert_eq!(shown("CNC12", Some(Answering::Unflushed)), "CNC12|");
        assert_eq!(shown("12TDs2DC", Some(Answering::Prompted)), "12T|Ds2DC");
        assert_eq!(shown("DCGC", Some(Answering::Prompted)), "DCG|C");
        assert_eq!(shown("DCA", None), "DCA|");
    }
}
