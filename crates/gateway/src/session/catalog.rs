//! Which catalog a session's statements are bound to, and which epochs go with it.
//!
//! It is the cluster's newest, with two exceptions. A transaction that reads at a snapshot keeps the
//! catalog of that moment, and one that has run DDL has [its own](super::migration).
//!
//! Invariant: a table is read only at an epoch that its catalog describes. An older one may lack the
//! claims of a new `UNIQUE`, or the rows that a migration copied. In a newer one, writes may have
//! stopped filling a column.

use std::sync::Arc;

use tokio::time::Instant;
use tributary_epoch::Epoch;
use tributary_schema::Catalog;
use tributary_value::{SqlError, SqlResult, SqlState};

use super::Session;
use super::settings::NO_TIMEOUT;

const OUTDATED: &str = "the catalog changed while the statement was starting";

/// Whether the statement has done nothing yet, and only has to be bound again.
pub fn is_outdated(error: &SqlError) -> bool {
    error.message == OUTDATED
}

impl Session {
    pub(super) fn own_catalog(&self) -> Option<&Arc<Catalog>> {
        let block = self.block.as_ref()?;
        block.migration.as_ref().map(|it| it.catalog()).or(block.pinned.as_ref())
    }

    pub(super) fn catalog(&self) -> Arc<Catalog> {
        self.own_catalog().cloned().unwrap_or_else(|| self.shared.cluster.catalog())
    }

    pub(super) fn catalog_version(&self) -> u64 {
        self.own_catalog().map_or_else(|| self.shared.cluster.catalog_version(), |it| it.version)
    }

    /// Lets a migration see others' DDL. If that clashes with its own, [`Session::epoch_for`] and
    /// its commit say so, which leaves it free to roll back.
    pub(super) fn refresh_catalog(&mut self) {
        if let Some(migration) = self.block.as_mut().and_then(|block| block.migration.as_mut()) {
            _ = migration.rebase(self.shared.cluster.catalog());
        }
    }

    /// [`Session::epoch_now`], once this node has caught up with the session and the catalog.
    pub(super) async fn epoch_for(&mut self, catalog: &Arc<Catalog>) -> SqlResult<Epoch> {
        self.progress.raise(Epoch(catalog.since));
        self.catch_up().await?;
        self.epoch_now(catalog)
    }

    /// The epoch at which a statement that is bound to `catalog` reads, unless its transaction has
    /// a snapshot already. The session rises to it.
    pub(super) fn epoch_now(&mut self, catalog: &Arc<Catalog>) -> SqlResult<Epoch> {
        // A node has each catalog before it has its epoch. So one that is still the newest after
        // the epoch was chosen had not been replaced by then.
        let cluster = &self.shared.cluster;
        let epoch = self.progress.read_epoch(cluster);
        if let Some(migration) = self.block.as_mut().and_then(|block| block.migration.as_mut())
            && migration.base_version() != cluster.catalog_version()
        {
            migration.rebase(cluster.catalog())?;
        }
        if catalog.version != self.catalog_version() || epoch.0 < catalog.since {
            return Err(SqlError::refused(OUTDATED));
        }
        if let Some(block) = &mut self.block
            && block.transaction.take_snapshot(epoch)
        {
            match &mut block.migration {
                Some(migration) => migration.freeze(&mut block.pinned),
                None => _ = block.pinned.get_or_insert_with(|| catalog.clone()),
            }
        }
        Ok(epoch)
    }

    /// Waits while `is_locked` says that another's lease is in the way.
    pub(super) async fn await_unlocked(
        &mut self,
        deadline: Instant,
        is_locked: impl Fn(&Catalog) -> bool,
    ) -> SqlResult<()> {
        let is_free = |catalog: &Catalog| catalog.leases.is_empty() || !is_locked(catalog);
        if is_free(&self.shared.cluster.schema().catalog) {
            return Ok(());
        }
        let mut schema = self.shared.cluster.watch_schema();
        let patience = self.locals.settings.lock_timeout().unwrap_or(2 * NO_TIMEOUT);
        let freed = Box::pin(async {
            let freed = tokio::time::timeout(patience, schema.wait_for(|it| is_free(&it.catalog)));
            let message = "canceling statement due to lock timeout";
            freed.await.map(drop).map_err(|_| SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message))
        });
        self.interrupts.guard(deadline, freed).await.flatten().map_err(|error| {
            error.with_detail("A table is locked by an open transaction that has run DDL.")
        })
    }
}
