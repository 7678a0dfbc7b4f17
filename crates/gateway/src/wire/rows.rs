//! The rows that a portal has read, and that its client has yet to fetch.
//!
//! Invariant: a query with `FOR UPDATE` gives no row that it has not locked, and none that its own
//! transaction has changed since its `Bind`.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use rustc_hash::FxHashMap;
use tributary_query::{Savepoint, Transaction};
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
    /// For each row, with whether it has been locked.
    origins: VecDeque<(Origin, bool)>,
    bytes: usize,
    is_cut: bool,
    /// How far the transaction had got when they were read.
    mark: Option<Savepoint>,
}

fn size_of_origin(origin: &Origin) -> usize {
    size_of::<(Origin, bool)>()
        + origin.iter().map(|it| size_of_val(it) + it.1.len()).sum::<usize>()
}

pub fn refuse_after_write() -> SqlError {
    let construct = "executing this query after a write to its tables that followed its Bind";
    SqlError::unsupported(construct).with_hint("Bind it after the write.")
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

    /// For a query with `FOR UPDATE` that has just run, and whether that `locks` them.
    pub fn traced(self, origins: Origins, locks: bool, mark: Option<Savepoint>) -> Rows {
        let Origins { rows, is_cut } = origins;
        let bytes = rows.iter().map(size_of_origin).sum();
        let origins = rows.into_iter().map(|origin| (origin, locks)).collect();
        Rows { locks: Some(Box::new(Locks { origins, bytes, is_cut, mark })), ..self }
    }

    /// Counts its transaction's changes from an earlier `mark` on.
    pub fn since(mut self, mark: Option<Savepoint>) -> Rows {
        self.locks.iter_mut().for_each(|locks| locks.mark = mark);
        self
    }

    pub fn bytes(&self) -> usize {
        self.messages.len() + self.locks.as_ref().map_or(0, |locks| locks.bytes)
    }

    /// Notes which of them are among the rows that the same query has now `locked`. Says whether
    /// those are all that are still to be given.
    pub fn lock_as(&mut self, locked: &Rows, transaction: &Transaction) -> bool {
        let (Some(own), Some(other)) = (&mut self.locks, &locked.locks) else { return false };
        let mut counts = FxHashMap::<_, usize>::default();
        for (row, (origin, _)) in messages(&locked.messages).zip(&other.origins) {
            *counts.entry((row, origin.clone())).or_default() += 1;
        }
        let has_changed = transaction.changes_since(own.mark);
        messages(&self.messages).zip(&mut own.origins).all(|(row, (origin, is_locked))| {
            let count = counts.get_mut(&(row, origin.clone())).filter(|count| **count > 0);
            *is_locked = count.map(|count| *count -= 1).is_some();
            *is_locked || origin.iter().any(&has_changed)
        })
    }

    /// Sends up to `limit` of them. No write may be deferred.
    pub fn fetch(
        &mut self,
        limit: usize,
        transaction: Option<&Transaction>,
        out: &mut Output,
    ) -> SqlResult<()> {
        let mark = self.locks.as_ref().and_then(|locks| locks.mark);
        let has_changed = transaction.map(|transaction| transaction.changes_since(mark));
        let mut count = 0;
        while count < limit {
            let Some(row) = messages(&self.messages).next() else { break };
            let mut is_skipped = false;
            if let Some(locks) = &mut self.locks {
                let (origin, is_locked) = locks.origins.front().expect("each row has one");
                is_skipped = has_changed.as_ref().is_some_and(|it| origin.iter().any(it));
                // PostgreSQL would give another in its place, or lock one whose change was rolled back.
                if is_skipped && locks.is_cut || !is_skipped && !is_locked {
                    return Err(refuse_after_write());
                }
                locks.bytes -= size_of_origin(origin);
                locks.origins.pop_front();
            }
            if !is_skipped {
                out.0.extend_from_slice(row);
                count += 1;
            }
            self.messages.advance(row.len());
        }
        self.shrink();
        match count == limit {
            true => out.signal(Signal::PortalSuspended),
            false => out.complete(Tag { rows: self.tag.rows.map(|_| count as u64), ..self.tag }),
        }
        Ok(())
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
