//! What the catalog keeps of a lone DDL statement while that checks the older rows of a table.
//!
//! Its constraints bind writes already, but it may yet fail, or lose its session or node. So the
//! catalog says who owns it and what it added, which is all that another node needs to take it back.
//!
//! Invariants: its owner has a [lease](crate::Lease), which locks nothing, and both end in the same
//! change of the catalog. Until then no other statement alters or locks its table.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Declaration, DefaultText, LeaseId, Table, TableId};

/// What one statement added to a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Addition {
    pub before: Arc<Table>,
    pub after: Arc<Table>,
    pub declarations: Vec<Declaration>,
    /// How the table's defaults were written before, by column.
    pub defaults: Vec<(usize, DefaultText)>,
}

impl Addition {
    pub fn table(&self) -> TableId {
        self.after.id
    }
}

impl Catalog {
    /// Whether an unfinished statement is altering `table`.
    pub fn is_being_altered(&self, table: TableId) -> bool {
        self.unfinished.values().any(|it| it.table() == table)
    }

    /// Whether one has added this column. A failed check removes it, so no write may give it a value.
    pub fn is_being_added(&self, table: TableId, column: usize) -> bool {
        self.unfinished.values().any(|it| it.table() == table && column >= it.before.columns.len())
    }

    /// Records a statement whose additions this catalog has.
    pub fn start_statement(&mut self, owner: LeaseId, addition: Addition) {
        self.leases.insert(owner, Arc::default());
        self.unfinished.insert(owner, Arc::new(addition));
    }

    /// Ends a lease. If it was a statement's, returns what is now to be confirmed or undone.
    pub fn end_lease(&mut self, owner: LeaseId) -> Option<Arc<Addition>> {
        self.leases.remove(&owner);
        self.unfinished.remove(&owner)
    }
}
