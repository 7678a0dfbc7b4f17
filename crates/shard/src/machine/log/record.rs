//! What one entry did that others need to hear of, as it is stored.
//!
//! An entry that changed a source, voted, resolved a prepare, ended a backfill or split stores one
//! [`Record`]. Plain table rows are not in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_epoch::{Birth, Position, Roster, Transaction, TransactionId};
use tributary_schema::{ChangeList, SourceId, TableId};

use crate::machine::status::Locks;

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

/// The keys of a source whose changes were [too much to derive](crate::machine::untold).
pub type Untold = (SourceId, Roster);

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
