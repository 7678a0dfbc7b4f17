//! What the catalog keeps of a lone DDL statement while that checks the older rows of a table.
//!
//! Its constraints bind writes already, but it may yet fail, or lose its session or node. So the
//! catalog says who owns it and what it added, which is all that another node needs to take it back.
//!
//! Invariants: its owner has a [lease](crate::Lease), which locks nothing, and both end in the same
//! change of the catalog. Until then no other statement alters or locks its table.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Constraint, Declaration, DefaultText, LeaseId, Table, TableId};

/// What one statement added to a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addition {
    pub before: Arc<Table>,
    pub after: Arc<Table>,
    pub declarations: Vec<Declaration>,
    /// How the table's defaults were written before, by column.
    pub defaults: Vec<(usize, DefaultText)>,
}

/// A statement that has been neither confirmed nor undone. It never changes, so its owner tells it
/// from any other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unfinished {
    pub owner: LeaseId,
    pub addition: Addition,
}

impl Unfinished {
    /// The table that it alters.
    pub fn table(&self) -> TableId {
        self.addition.after.id
    }

    fn entry(self) -> (TableId, Constraint) {
        (self.table(), Constraint::Unfinished(Arc::new(self)))
    }
}

impl PartialEq for Unfinished {
    fn eq(&self, other: &Self) -> bool {
        self.owner == other.owner
    }
}

impl Eq for Unfinished {}

impl PartialOrd for Unfinished {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Unfinished {
    fn cmp(&self, other: &Self) -> Ordering {
        self.owner.cmp(&other.owner)
    }
}

impl Catalog {
    /// The lone statements that are checking older rows.
    pub fn unfinished(&self) -> impl Iterator<Item = &Unfinished> {
        self.unvalidated.iter().filter_map(|(_, constraint)| match constraint {
            Constraint::Unfinished(statement) => Some(&**statement),
            _ => None,
        })
    }

    /// Whether one of those is altering `table`.
    pub fn is_being_altered(&self, table: TableId) -> bool {
        self.unfinished().any(|statement| statement.table() == table)
    }

    /// Whether one of those has added this column, and so may yet remove it.
    pub fn is_being_added(&self, table: TableId, column: usize) -> bool {
        // An earlier release may have left an older column provisional for good.
        let adds =
            |it: &Unfinished| it.table() == table && column >= it.addition.before.columns.len();
        self.provisional.contains(&(table, column)) && self.unfinished().any(adds)
    }

    /// Records a statement whose additions this catalog has.
    pub fn start_statement(&mut self, statement: Unfinished) {
        self.leases.insert(statement.owner, Arc::default());
        self.unvalidated.insert(statement.entry());
    }

    /// Ends a lease. If it was a statement's, returns what is now to be confirmed or undone.
    pub fn end_lease(&mut self, owner: LeaseId) -> Option<Addition> {
        self.leases.remove(&owner);
        let statement = self.unfinished().find(|statement| statement.owner == owner)?.clone();
        self.unvalidated.remove(&statement.clone().entry());
        Some(statement.addition)
    }
}
