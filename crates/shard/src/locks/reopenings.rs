//! From which epoch on each table has been open to writers, as one shard's leader knows it.
//!
//! In PostgreSQL an `INSERT` has its table before it draws its ids, so none that was drawn before a `LOCK TABLE` commits after it.
//! Here a lone one takes no lock, and [says](crate::Op::note_drawn) which epoch its node had before it drew. If the table has
//! been reopened since, it is held, takes the lock, and draws again.
//!
//! A new leader knows nothing of earlier locks. But the epoch that announces its term was made after that began, so whatever
//! was drawn before an earlier leader's lock ended has an older one. A holder that was still dealing with the old leader
//! says so when it [claims](super::wire::Step::Claimed).
//!
//! Invariant: a table's epoch is later than any that its last holder, or the leader, had when that holder let go.

use rustc_hash::FxHashMap;
use tributary_epoch::Epoch;
use tributary_schema::TableId;

/// Beyond so many tables, all share one epoch.
const MAX_TABLES: usize = 4096;

/// It lasts for one term.
#[derive(Default)]
pub(crate) struct Reopenings {
    /// An epoch that shows the term. Until there is one, no draw is late enough.
    announced: Option<Epoch>,
    /// For the tables that are not listed.
    others: Epoch,
    by_table: FxHashMap<TableId, Epoch>,
}

impl Reopenings {
    /// `epoch` shows who leads in this term. The first such counts.
    pub fn announce(&mut self, epoch: Epoch) {
        self.announced.get_or_insert(epoch);
    }

    /// A holder of `table` has let go, when `last` was the newest epoch.
    pub fn note(&mut self, table: TableId, last: Epoch) {
        if self.by_table.len() >= MAX_TABLES {
            self.others = self.by_table.drain().map(|it| it.1).fold(self.others, Epoch::max);
        }
        let noted = self.by_table.entry(table).or_insert(self.others);
        *noted = Epoch(last.0 + 1).max(*noted);
    }

    pub fn of(&self, table: TableId) -> Epoch {
        let noted = self.by_table.get(&table).copied().unwrap_or(self.others);
        self.announced.map_or(Epoch(u64::MAX), |announced| announced.max(noted))
    }
}
