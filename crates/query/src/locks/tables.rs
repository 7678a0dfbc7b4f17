//! The locks of whole tables, and the waits for a migration's lease.
//!
//! A lease is in the catalog, where it fences writes. Its migration also holds [a lock](LockName::lease) for it,
//! and others wait in that lock's queue, so the search for deadlocks sees them.
//!
//! Invariant: a transaction has locked a table before it locks or writes its rows, and before it searches for them.

use tokio::time::timeout_at;
use tributary_epoch::{Cluster, Epoch};
use tributary_schema::{Table, TableId, TableMode};
use tributary_shard::{LockMark, LockName, Locker, Mode, Want};
use tributary_value::SqlResult;

use super::{Locking, Locks, Wait};
use crate::{Context, Engine, timed_out};

fn lease(table: TableId, mode: Mode) -> Want {
    Want { name: LockName::lease(table), mode }
}

/// Gives up a place in the queue for a lease, which no transaction may be there to do.
struct Place<'a>(&'a Locker, LockMark, TableId);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        drop(self.0.release_some(self.1, &[LockName::lease(self.2)]));
    }
}

impl Locks {
    fn is_leased_to_another(&self, cluster: &Cluster, table: TableId) -> bool {
        cluster.schema().catalog.lessee(table).is_some()
            && !self.locker.holds(&lease(table, Mode::Update))
    }

    /// Waits until the catalog has no lease on `table`. The epoch shows what its lessee committed.
    pub(crate) async fn await_lease(
        &self,
        cluster: &Cluster,
        table: TableId,
        wait: &Wait<'_>,
    ) -> SqlResult<Epoch> {
        let _place = Place(&self.locker, self.locker.mark(), table);
        let ended = async {
            let epoch = self.locker.lock(&[lease(table, Mode::Share)]).await?;
            // Its transaction is over, or has lost its locks. The catalog follows in a moment.
            drop(cluster.watch_schema().wait_for(|it| it.catalog.lessee(table).is_none()).await);
            Ok(epoch)
        };
        let why = "A table or a sequence is locked by DDL that has not committed.";
        Box::pin(wait.until(&self.locker, ended)).await.map_err(|error| error.with_detail(why))
    }
}

impl Engine {
    /// Waits until no other session has a lease on any of `tables`.
    pub async fn await_leases(
        &self,
        tables: &[TableId],
        context: &mut Context<'_>,
    ) -> SqlResult<()> {
        let (locks, cluster) = (self.locks_of(context.session), self.cluster());
        while let Some(table) = tables.iter().find(|it| locks.is_leased_to_another(cluster, **it)) {
            let wait = Wait::new(context.environment, context.deadline);
            let ended = locks.await_lease(cluster, *table, &wait).await;
            context.epoch = context.epoch.max(ended?);
        }
        Ok(())
    }
}

impl Locking<'_> {
    /// Locks `tables`, in order. Says whether it has had to wait.
    pub async fn lock_tables(&self, tables: &[(TableId, TableMode)]) -> SqlResult<bool> {
        let locker = &self.locks.locker;
        let all = tables.iter().flat_map(|&(table, mode)| self.with_anchors(table, mode));
        let open = all.filter(|(table, _)| self.overlay.held(*table).is_none());
        let new = open.filter_map(|it| Some((it, locker.want_of_table(it.0, it.1)?)));
        let (new, wants): (Vec<_>, Vec<_>) = new.unzip();
        if !new.iter().any(|(table, _)| self.is_leased(*table)) {
            let tried = timeout_at(self.wait.deadline.at(), self.take(&wants, false)).await;
            if tried.map_err(|_| timed_out())?? {
                return Ok(false);
            }
        }
        for (table, mode) in new {
            Box::pin(self.await_table(table, mode)).await?;
        }
        Ok(true)
    }

    /// The same for a table that a foreign key has led the statement to.
    pub async fn lock_linked(&self, table: &Table, mode: TableMode) -> SqlResult<()> {
        self.lock_tables(&[(table.id, mode)]).await?;
        self.is_behind(table, self.found_at).map(drop)
    }

    /// For a migration that is about to take a lease on `ids`.
    pub async fn lock_leases(&self, ids: &[TableId]) -> SqlResult<()> {
        let leases = Vec::from_iter(ids.iter().map(|id| lease(*id, Mode::Update)));
        self.take(&leases, true).await.map(drop)
    }

    /// A lone write of a child that refers to a `UNIQUE` knows only the parent's claims.
    fn with_anchors(&self, table: TableId, mode: TableMode) -> Vec<(TableId, TableMode)> {
        let mut tables = vec![(table, mode)];
        if mode == TableMode::Exclusive {
            let keys = self.catalog.foreign_keys().filter(|key| key.parent == table);
            tables.extend(keys.filter_map(|key| Some((self.catalog.anchor(key)?.claims, mode))));
        }
        tables
    }

    fn is_leased(&self, table: TableId) -> bool {
        self.locks.is_leased_to_another(self.engine.cluster(), table)
    }

    /// It does not keep the table while it waits for a lessee, who might yet ask for that.
    async fn await_table(&self, table: TableId, mode: TableMode) -> SqlResult<()> {
        let (_turn, locker) = (self.turn().await?, &self.locks.locker);
        loop {
            if !self.is_leased(table) {
                let mark = self.mark();
                self.later.raise(self.wait.until(locker, locker.lock_table(table, mode)).await?);
                if !self.is_leased(table) {
                    return Ok(());
                }
                self.release_to(mark);
            }
            self.later
                .raise(self.locks.await_lease(self.engine.cluster(), table, &self.wait).await?);
        }
    }
}
