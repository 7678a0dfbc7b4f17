//! Keeping back a simple query's `CommandComplete`, which a client may take to acknowledge its commit.
//!
//! PostgreSQL usually sends it together with the `ReadyForQuery`, which is held until the caches have
//! the commit. But a full buffer or a notification can come between them. And for a query that was
//! translated, it comes before the commit, which may yet fail.
//!
//! Invariant: the last of a simple query reaches the output only with the end of its batch.

use bytes::BytesMut;

use super::BACKLOG_BYTES;

/// How a simple query went upstream.
#[derive(Clone, Copy, PartialEq)]
pub enum Simple {
    AsSent,
    /// In the extended protocol, to make room for a witness.
    Translated,
}

/// A `CommandComplete`, and what PostgreSQL has sent since that says nothing of another statement.
#[derive(Default)]
pub struct Completion(BytesMut);

impl Completion {
    /// Adds a reply to `out`, unless it has to wait. One that is not whole never does.
    pub fn show(&mut self, message: &[u8], query: Option<Simple>, out: &mut BytesMut) {
        let is_waiting = !self.0.is_empty() && self.0.len() + message.len() < BACKLOG_BYTES;
        match (message[0], query) {
            (b'C', Some(_)) => {
                self.release(out);
                return self.0.extend_from_slice(message);
            }
            (b'A' | b'S', _) if is_waiting => return self.0.extend_from_slice(message),
            // These are of the commit, which a simple query would have made first.
            (b'N', Some(Simple::Translated)) => {}
            (b'E', Some(Simple::Translated)) => self.0.clear(),
            _ => self.release(out),
        }
        out.extend_from_slice(message);
    }

    pub fn release(&mut self, out: &mut BytesMut) {
        out.extend_from_slice(&self.0);
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_end_a_simple_query_waits() {
        let shown = |tags: &str, query| {
            let (mut completion, mut out) = (Completion::default(), BytesMut::new());
            tags.bytes().for_each(|tag| completion.show(&[tag], query, &mut out));
            out.extend_from_slice(b"|");
            completion.release(&mut out);
            out
        };
        assert_eq!(shown("ACNCTDCAS", Some(Simple::AsSent)), "ACNCTD|CAS");
        assert_eq!(shown("CE", Some(Simple::AsSent)), "CE|");
        assert_eq!(shown("DCN", Some(Simple::Translated)), "DN|C");
        assert_eq!(shown("DCE", Some(Simple::Translated)), "DE|");
        assert_eq!(shown("DCA", None), "DCA|");
    }
}
