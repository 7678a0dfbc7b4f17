//! Keeping back a `CommandComplete`, which a client may take to acknowledge its commit.
//!
//! PostgreSQL usually sends it together with the `ReadyForQuery`, which is held until the caches have
//! the commit. But a full buffer or a notification can come between them. And after a `Flush` of ours,
//! or for a simple query that was translated, it comes before the commit, which may yet fail.
//!
//! Invariant: the last of a simple query reaches the output only with the end of its batch. So does the
//! last that a `Flush` of ours has brought, unless the client flushes too.

use bytes::BytesMut;

use super::{BACKLOG_BYTES, is_fatal};

/// What PostgreSQL is answering, if its completion has to wait.
#[derive(Clone, Copy, PartialEq)]
pub enum Answering {
    /// A simple query.
    Query,
    /// One that went in the extended protocol, to make room for a witness.
    Translated,
    /// A batch's last message so far, whose reply only we have asked for.
    OurFlush,
}

/// A `CommandComplete`, and what PostgreSQL has sent since that says nothing of another statement.
#[derive(Default)]
pub struct Completion {
    held: BytesMut,
    /// Whether PostgreSQL would not have sent it yet, but for us.
    is_unasked: bool,
}

impl Completion {
    /// Adds a reply to `out`, unless it has to wait. One that is not whole never does.
    pub fn show(&mut self, message: &[u8], answering: Option<Answering>, out: &mut BytesMut) {
        let is_waiting = !self.held.is_empty() && self.held.len() + message.len() < BACKLOG_BYTES;
        match (message[0], answering) {
            (b'C', Some(answering)) => {
                self.release(out);
                self.is_unasked = answering == Answering::OurFlush;
                return self.held.extend_from_slice(message);
            }
            (b'A' | b'S', _) if is_waiting => return self.held.extend_from_slice(message),
            // These may be PostgreSQL's last words. Those of a crash are a warning.
            (b'N', _) if is_waiting && self.is_unasked => {
                return self.held.extend_from_slice(message);
            }
            (b'E', _) if self.is_unasked && is_fatal(message) => *self = Completion::default(),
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
        assert_eq!(shown("DCN", Some(Answering::OurFlush)), "D|CN");
        assert_eq!(shown("CN1", Some(Answering::OurFlush)), "CN1|");
        assert_eq!(shown("DCA", None), "DCA|");
    }
}
