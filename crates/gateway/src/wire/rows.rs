//! The rows that a portal has read, and that its client has yet to fetch.
//!
//! Invariant: a query with `FOR UPDATE` gives no row that it has not locked, and none that its own
//! transaction has changed since its `Bind`.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use tributary_query::{Savepoint, Transaction};
use tributary_schema::TableId;
use tributary_value::{SqlError, SqlResult};

use crate::Session;
use crate::codec::{Output, Signal, Tag, messages};
use crate::session::{Origin, Origins};

pub struct Rows {
    /// `DataRow` messages.
    messages: Bytes,
    /// The size of the buffer that those are the end of.
    allocated: usize,
    tag: Tag,
    locks: Option<Box<Locks>>,
}

struct Locks {
    /// For each row.
    origins: VecDeque<Origin>,
    bytes: usize,
    is_cut: bool,
    untraced: Vec<TableId>,
    /// How many savepoints they were locked under, of those that remain. `None` once a rollback has freed them.
    depth: Option<usize>,
    /// How far the transaction had got when they were read.
    mark: Option<Savepoint>,
}

fn size_of_origin(origin: &Origin) -> usize {
    size_of::<Origin>() + origin.iter().map(|it| size_of_val(it) + it.1.len()).sum::<usize>()
}

pub fn refuse_after_write() -> SqlError {
    let construct = "executing this query after a write to its tables that followed its Bind";
    SqlError::unsupported(construct).with_hint("Bind it after the write.")
}

impl Locks {
    /// Fails if PostgreSQL might lock, or skip, a row that is left otherwise than the origins say.
    fn check(&self, transaction: Option<&Transaction>) -> SqlResult<()> {
        let is_written = |it: &Transaction| it.has_written_since(self.mark, &self.untraced);
        if self.origins.is_empty() {
            Ok(())
        } else if self.depth.is_none() {
            Err(SqlError::unsupported("fetching rows whose locks a ROLLBACK TO has freed"))
        } else if !self.untraced.is_empty() && transaction.is_some_and(is_written) {
            Err(refuse_after_write())
        } else {
            Ok(())
        }
    }
}

impl Rows {
    /// For a statement that has sent all that it had.
    pub fn none(tag: Tag) -> Rows {
        Rows { messages: Bytes::new(), allocated: 0, tag, locks: None }
    }

    /// Takes them out of the session's output, from `start` on.
    pub fn take(session: &mut Session, start: usize, tag: Tag) -> Rows {
        let produced = session.out.0.split_off(start);
        let mut rows = BytesMut::with_capacity(produced.len());
        for message in messages(&produced) {
            let kept = if message[0] == b'D' { &mut rows } else { &mut session.out.0 };
            kept.extend_from_slice(message);
        }
        session.unsent.moved_to_portal(session.out.0.len());
        Rows { allocated: rows.len(), messages: rows.freeze(), tag, locks: None }
    }

    /// For a query with `FOR UPDATE` that has just run.
    pub fn traced(self, origins: Origins, session: &Session) -> Rows {
        let (mark, depth) = (session.blocks.mark(), Some(session.blocks.depth()));
        let Origins { rows, is_cut, untraced } = origins;
        let (bytes, origins) = (rows.iter().map(size_of_origin).sum(), rows.into());
        Rows {
            locks: Some(Box::new(Locks { origins, bytes, is_cut, untraced, depth, mark })),
            ..self
        }
    }

    /// After the savepoints from the `ended`th on were rolled back, and `depth` are left.
    pub fn follow(&mut self, ended: usize, depth: usize) {
        if let Some(locks) = &mut self.locks {
            locks.depth = locks.depth.filter(|it| *it < ended).map(|it| it.min(depth));
        }
    }

    /// Counts its transaction's changes from an earlier `mark` on.
    pub fn since(mut self, mark: Option<Savepoint>) -> Rows {
        self.locks.iter_mut().for_each(|locks| locks.mark = mark);
        self
    }

    pub fn bytes(&self) -> usize {
        self.messages.len() + self.locks.as_ref().map_or(0, |locks| locks.bytes)
    }

    /// Sends up to `limit` of them. No write may be deferred.
    pub fn fetch(
        &mut self,
        limit: usize,
        transaction: Option<&Transaction>,
        out: &mut Output,
    ) -> SqlResult<()> {
        let count = self.advance(limit, transaction, |row| out.0.extend_from_slice(row))?;
        match count == limit {
            true => out.signal(Signal::PortalSuspended),
            false => out.complete(Tag { rows: self.tag.rows.map(|_| count as u64), ..self.tag }),
        }
        Ok(())
    }

    /// The same, but it gives them to `take`, and counts them.
    pub fn advance(
        &mut self,
        limit: usize,
        transaction: Option<&Transaction>,
        mut take: impl FnMut(&[u8]),
    ) -> SqlResult<usize> {
        let mark = self.locks.as_ref().and_then(|locks| locks.mark);
        let has_changed = transaction.map(|transaction| transaction.changes_since(mark));
        self.locks.iter().try_for_each(|locks| locks.check(transaction))?;
        let mut count = 0;
        while count < limit {
            let Some(row) = messages(&self.messages).next() else { break };
            let mut is_skipped = false;
            if let Some(locks) = &mut self.locks {
                let origin = locks.origins.front().expect("each row has one");
                is_skipped = has_changed.as_ref().is_some_and(|it| origin.iter().any(it));
                // PostgreSQL would give another in its place.
                if is_skipped && locks.is_cut {
                    return Err(refuse_after_write());
                }
                locks.bytes -= size_of_origin(origin);
                locks.origins.pop_front();
            }
            if !is_skipped {
                take(row);
                count += 1;
            }
            self.messages.advance(row.len());
        }
        self.shrink();
        Ok(count)
    }

    /// Only the rows that are left count against a limit, so they must not keep much more alive.
    fn shrink(&mut self) {
        if self.messages.len() < self.allocated / 2 {
            self.messages = Bytes::copy_from_slice(&self.messages);
            self.allocated = self.messages.len();
            self.locks.iter_mut().for_each(|locks| locks.origins.shrink_to_fit());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfetched_row_does_not_keep_the_whole_result_alive() {
        let row = b"D\0\0\0\x06\0\0";
        let whole = Bytes::from(row.repeat(100));
        let none = Rows::none(Tag::counted("SELECT", 100));
        let mut rows = Rows { messages: whole.clone(), allocated: whole.len(), ..none };
        rows.fetch(10, None, &mut Output::default()).unwrap();
        assert!(!whole.is_unique(), "it was copied though most of it is left");
        rows.fetch(89, None, &mut Output::default()).unwrap();
        assert!(whole.is_unique());
        assert_eq!(rows.messages, row[..]);
    }
}
