//! From which epoch on each table has been open to writers, as one shard's leader knows it.
//!
//! In PostgreSQL an `INSERT` has its table before it draws its ids, so none that was drawn before a `LOCK TABLE` commits after it.
//! Here a lone one takes no lock, and [says](crate::Op::note_drawn) which epoch its node had before it drew. If the table has
//! been reopened since, it is held, takes the lock, and draws again.
//!
//! Invariant: a table's epoch is later than any that its last holder, or this leader, had when that holder let go.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tributary_epoch::{Cluster, Epoch};
use tributary_schema::TableId;

use super::wire::LINGER;
use super::{Registration, Space, TenancyId};

/// Beyond so many tables, all share one epoch.
const MAX_TABLES: usize = 4096;
/// A table that the register does not list has been open for [`LINGER`]. The rest allows for epochs that come late.
const SURELY_OPEN: Duration = LINGER.checked_div(2).expect("two is not zero");

pub(crate) struct Reopenings {
    /// For the tables that are not listed.
    others: Epoch,
    by_table: FxHashMap<TableId, Epoch>,
}

impl Reopenings {
    /// For a new leader, which knows of earlier locks only where the `register` allows for them.
    pub fn new(register: &BTreeMap<TenancyId, Registration>, cluster: &Cluster) -> Self {
        let (others, newest) = (cluster.newest_before(SURELY_OPEN), cluster.newest());
        let tables = register.values().flat_map(|it| &it.spaces).filter_map(|space| match space {
            Space::Table(table) => Some((*table, newest)),
            Space::Advisory => None,
        });
        Self { others, by_table: tables.collect() }
    }

    /// A holder of `table` has let go, when `last` was the newest epoch.
    pub fn note(&mut self, table: TableId, last: Epoch) {
        if self.by_table.len() >= MAX_TABLES {
            self.others = self.by_table.drain().map(|it| it.1).fold(self.others, Epoch::max);
        }
        self.by_table.insert(table, self.of(table).max(Epoch(last.0 + 1)));
    }

    pub fn of(&self, table: TableId) -> Epoch {
        self.by_table.get(&table).copied().unwrap_or(self.others)
    }
}
