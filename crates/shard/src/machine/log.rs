//! The change log: what each entry did that others need to hear of.
//!
//! An entry that changed a source, voted, resolved a prepare, ended a backfill or split stores one
//! [`Record`]. Plain table rows are not in it. The newest records are also kept decoded, so reports
//! and prompt pulls never reach the store.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Birth, Position, Roster, Transaction, TransactionId};
use tributary_schema::{ChangeList, SourceId, TableId};

use super::status::Locks;

/// The most that is kept decoded, counted by its encoded size, which is several times less.
const TAIL_BYTES: usize = 128 << 10;

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// The size of all earlier records, trimmed or not. First, so that it and the position can be
    /// decoded alone.
    pub offset: u64,
    pub position: Position,
    /// Visible once the cut covers `position`.
    pub changes: ChangeList,
    /// The sources for which one notice is to stand for all of `changes`.
    pub bulk: Vec<SourceId>,
    /// Whether `changes` are mostly a bulk load's.
    pub loading: bool,
    pub prepared: Option<PreparedRows>,
    pub refused: Vec<Transaction>,
    pub resolved: Vec<TransactionId>,
    pub backfilled: Vec<SourceId>,
    pub birth: Option<Birth>,
    /// The sources whose changes are not known from here on.
    pub lapsed: Vec<SourceId>,
    /// They are `prepared`'s, if there is one, and otherwise go with `changes`.
    pub untold: Vec<Untold>,
}

/// The keys of a source whose changes were [too much to derive](super::untold).
pub(super) type Untold = (SourceId, Roster);

/// What a transaction will do here if it commits.
#[derive(Serialize, Deserialize)]
pub struct PreparedRows {
    pub transaction: Transaction,
    pub locks: Locks,
    /// The new table rows, in order of key.
    pub rows: Vec<(Bytes, Option<Bytes>)>,
    /// For the sources that were filled at the time.
    pub changes: ChangeList,
    /// The tables that lose all their rows before `rows` are stored.
    pub wiped: Vec<TableId>,
    /// The sources for which `changes` would have been too many.
    pub lapsed: Vec<SourceId>,
}

impl Record {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
            && self.prepared.is_none()
            && self.refused.is_empty()
            && self.resolved.is_empty()
            && self.backfilled.is_empty()
            && self.birth.is_none()
            && self.lapsed.is_empty()
            && self.untold.is_empty()
    }

    /// What is untold of its plain writes.
    pub fn plainly_untold(&self) -> &[Untold] {
        if self.prepared.is_some() { &[] } else { &self.untold }
    }
}

#[derive(Default)]
pub(super) struct Tail(RwLock<Records>);

#[derive(Default)]
struct Records {
    /// Every record after this position is here.
    after: Position,
    /// Each with its size, and its position, so that a search need not look into them.
    records: VecDeque<(Position, Arc<Record>, usize)>,
    bytes: usize,
}

impl Tail {
    pub fn reset(&self, after: Position) {
        *self.0.write() = Records { after, ..Records::default() };
    }

    pub fn push(&self, record: Record, bytes: usize) {
        let mut tail = self.0.write();
        let last = tail.records.back().map_or(tail.after, |(position, ..)| *position);
        assert!(last < record.position, "an entry leaves one record, after all earlier ones");
        while tail.bytes > TAIL_BYTES {
            tail.pop();
        }
        tail.bytes += bytes;
        tail.records.push_back((record.position, Arc::new(record), bytes));
    }

    pub fn release(&self, through: Position) {
        let mut released = Vec::new();
        let mut tail = self.0.write();
        while tail.records.front().is_some_and(|(position, ..)| *position <= through) {
            released.push(tail.pop());
        }
        // The lock goes first, so that apply does not wait while the records are freed.
        drop(tail);
    }

    /// The records in `(after, through]`, unless some are only in the store.
    pub fn between(&self, after: Position, through: Position) -> Option<Vec<Arc<Record>>> {
        let tail = self.0.read();
        if after < tail.after {
            return None;
        }
        let start = tail.records.partition_point(|(position, ..)| *position <= after);
        let records = tail.records.range(start..).take_while(|(position, ..)| *position <= through);
        Some(records.map(|(_, record, _)| record.clone()).collect())
    }

    /// The encoded size of the same. Only the newest record can be large.
    pub fn bytes_between(&self, after: Position, through: Position) -> Option<usize> {
        let tail = self.0.read();
        let start = tail.records.partition_point(|(position, ..)| *position <= after);
        let records = tail.records.range(start..).take_while(|(position, ..)| *position <= through);
        (after >= tail.after).then(|| records.map(|(.., bytes)| bytes).sum())
    }
}

impl Records {
    fn pop(&mut self) -> Arc<Record> {
        let (position, record, bytes) =
            self.records.pop_front().expect("only records take up bytes");
        self.bytes -= bytes;
        self.after = position;
        record
    }
}
