//! What an open transaction that has run DDL keeps in the catalog.
//!
//! Its DDL is private until it commits. All that others know of it is a [`Lease`], which keeps them
//! from writing or altering the tables that it works on. The shards enforce that with no lock of
//! their own: in [their catalog](Catalog::for_shards) such a table has a revision that only the
//! holder's ops carry.
//!
//! Invariant: a table is in one lease at most.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, SequenceId, Table, TableId};

/// The [`Table::revision`] that shards have for a table in a lease.
pub const LEASED: u32 = u32::MAX;

/// Names a migration, and the node with whose failure its lease ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseId {
    /// The node that the transaction is open on.
    pub node: u32,
    pub nonce: u64,
}

/// The tables that one migration keeps others from writing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lease {
    /// Also has the [lock](SequenceId::lock) of each sequence that it restarts or makes anew.
    pub locked: BTreeSet<TableId>,
    /// Each as it was first defined. Shards hold their rows, and drop them with the lease unless
    /// the tables enter the catalog at that moment.
    pub created: BTreeMap<TableId, Arc<Table>>,
}

impl SequenceId {
    /// What stands for it in a lease. No table has the id of a sequence.
    pub fn lock(self) -> TableId {
        TableId(self.0)
    }
}

impl Catalog {
    /// The migration that has locked the table, if one has.
    pub fn lessee(&self, table: TableId) -> Option<LeaseId> {
        self.leases.iter().find(|(_, lease)| lease.locked.contains(&table)).map(|(id, _)| *id)
    }

    /// This catalog as the shards have it, which is only its tables and sources.
    pub fn for_shards(&self) -> Catalog {
        let (tables, sources) = (self.tables.clone(), self.sources.clone());
        let Catalog { version, last_id, .. } = *self;
        let mut catalog = Catalog { version, last_id, tables, sources, ..Catalog::default() };
        for lease in self.leases.values() {
            let locked = lease.locked.iter().filter_map(|id| self.tables.get(id));
            for table in locked.chain(lease.created.values()) {
                let leased = Table { revision: LEASED, ..Table::clone(table) };
                catalog.tables.insert(table.id, Arc::new(leased));
            }
        }
        catalog
    }
}
