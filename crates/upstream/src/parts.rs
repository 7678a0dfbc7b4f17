//! What is held of the transactions that come in parts, until they commit.
//!
//! They need not be large: when the server's memory for decoding is full and it cannot send the transaction that
//! fills it, it sends every other that is open.
//!
//! Invariant: all the rows that are held take [`MAX_BYTES`] at most.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Change, Lsn};

const MAX_BYTES: usize = 8 << 20;

/// The rows of a transaction that came in parts. The server does not always say that a subtransaction was rolled
/// back, and may go on by the definitions of the time when the transaction began. So they are right only if each
/// of its `subtransactions` has committed, and no definition of their tables has changed since it `began`.
#[derive(Default)]
pub struct Parts {
    pub changes: Vec<Change>,
    pub bytes: usize,
    /// Of its first change, to any table. Zero if the server has not said.
    pub began: Lsn,
    /// Those that made any of the changes.
    pub subtransactions: BTreeSet<u32>,
}

#[derive(Default)]
pub struct Open {
    /// It has changed no others. `None` if it has not even emitted a message.
    pub tables: Option<BTreeSet<u32>>,
    /// `None` once they have been let go.
    pub parts: Option<Parts>,
}

/// By the id of the top transaction.
#[derive(Default)]
pub struct AllOpen {
    open: BTreeMap<u32, Open>,
    bytes: usize,
}

impl AllOpen {
    /// For the first part of a transaction.
    pub fn begin(&mut self, xid: u32, began: Lsn) {
        let parts = Some(Parts { began, ..Parts::default() });
        self.open.entry(xid).or_insert(Open { tables: None, parts });
    }

    pub fn touch(&mut self, xid: u32, tables: impl IntoIterator<Item = u32>) {
        self.open.entry(xid).or_default().tables.get_or_insert_default().extend(tables);
    }

    pub fn holds_rows_of(&self, xid: u32) -> bool {
        self.open.get(&xid).is_some_and(|it| it.parts.is_some())
    }

    /// For a change that `author` made, which is the transaction `xid` or one of its subtransactions.
    pub fn add(&mut self, xid: u32, author: u32, change: Change) {
        let Some(parts) = self.open.get_mut(&xid).and_then(|it| it.parts.as_mut()) else { return };
        (parts.bytes, self.bytes) = (parts.bytes + change.bytes(), self.bytes + change.bytes());
        parts.subtransactions.extend((author != xid).then_some(author));
        parts.changes.push(change);
        if self.bytes > MAX_BYTES {
            let size = |it: &Open| it.parts.as_ref().map(|parts| parts.bytes);
            let largest = self.open.iter().max_by_key(|it| size(it.1)).map_or(xid, |it| *it.0);
            self.let_go(largest);
        }
    }

    /// From now on, only its tables are noted.
    pub fn let_go(&mut self, xid: u32) {
        let parts = self.open.get_mut(&xid).and_then(|it| it.parts.take());
        self.bytes -= parts.map_or(0, |it| it.bytes);
    }

    pub fn end(&mut self, xid: u32) -> Open {
        let open = self.open.remove(&xid).unwrap_or_default();
        self.bytes -= open.parts.as_ref().map_or(0, |it| it.bytes);
        open
    }
}
