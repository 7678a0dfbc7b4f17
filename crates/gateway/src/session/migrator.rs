//! The steps of a [migration](super::migration) that wait: taking leases, and checking constraints.
//!
//! Invariant: a definition enters the private catalog only once the lease that covers it is granted.

use std::collections::BTreeSet;
use std::sync::Arc;

use tributary_schema::{Action, Catalog, Lease, Mutation, Rel, Table, TableId};
use tributary_sql::{Task, is_being_altered};
use tributary_value::{SqlError, SqlResult, SqlState};

use super::block::Blocks;
use super::caller::Caller;
use super::catalog::outdated;
use super::migration::{Alteration, CatalogEdit, Migration};
use super::swap::{
    MAX_ATTEMPTS, await_finished, await_shards, check_sequences, contended, fence, swap_unseen,
};
use crate::Shared;

fn tables_read(rel: &Rel, tables: &mut BTreeSet<TableId>) {
    if let Rel::Table { table, .. } = rel {
        tables.insert(*table);
    }
    rel.inputs().into_iter().for_each(|(input, _)| tables_read(input, tables));
}

fn are_renamed(tables: &BTreeSet<TableId>, old: &Catalog, new: &Catalog) -> bool {
    let name = |table: &Arc<Table>| table.name.clone();
    tables.iter().any(|id| new.tables.get(id).map(name) != old.tables.get(id).map(name))
}

/// Takes the open block through DDL, and so makes it a migration.
pub struct Migrator<'a> {
    shared: &'a Shared,
    caller: &'a mut Caller,
    blocks: &'a mut Blocks,
}

impl<'a> Migrator<'a> {
    pub fn new(shared: &'a Shared, caller: &'a mut Caller, blocks: &'a mut Blocks) -> Self {
        Migrator { shared, caller, blocks }
    }

    /// That of the open block, which becomes one if need be, on the cluster's newest catalog.
    fn migrate(&mut self) -> SqlResult<&mut Migration> {
        let (shared, block) = (self.shared, self.blocks.open.as_mut().expect("a block is open"));
        let migration = block.migration.get_or_insert_with(|| {
            let base = block.pinned.clone().unwrap_or_else(|| shared.cluster.catalog());
            let tenancy = shared.tenants.admit(&shared.host, &shared.cluster);
            Box::new(Migration::new(tenancy, base, block.pinned.is_some()))
        });
        migration.rebase(shared.cluster.catalog())?;
        Ok(migration)
    }

    /// Applies `change` to the private catalog, and passes on what else it returns. Then its tables
    /// are held. An error fails the transaction, so what is left half done is rolled back.
    pub async fn alter<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)> + Send + Sync + 'static,
    ) -> SqlResult<T> {
        let (change, canceller) = (Arc::new(change), self.caller.settings().canceller.clone());
        let replay: CatalogEdit = {
            let change = change.clone();
            Arc::new(move |catalog| Ok(change(catalog)?.0))
        };
        for _ in 0..MAX_ATTEMPTS {
            let migration = self.migrate()?;
            let last_id = migration.private.last_id.max(migration.base.last_id);
            let old = Catalog { last_id, ..Catalog::clone(&migration.private) };
            let (new, extra) = match canceller.plan(|| change(&old)) {
                Err(error) if is_being_altered(&error) => {
                    await_finished(self.caller, &old).await?;
                    continue;
                }
                changed => changed?,
            };
            let step = Alteration::new(replay.clone(), &old, &new);
            let (lease, ids) = (migration.lease_for(&step.tables, &new), step.ids.clone());
            check_sequences(self.caller, &old, &new).await?;
            if self.take_lease(lease, ids.map(|ids| *ids.end())).await? {
                let migration =
                    self.blocks.open.as_mut().and_then(|block| block.migration.as_mut());
                let migration = migration.expect("it was made above");
                migration.push(step, new);
                self.hold_leased().await?;
                return Ok(extra);
            }
        }
        Err(contended())
    }

    /// What fills a held table must not miss a row that others add to the tables that it copies
    /// from, since those are likely to be dropped next. So they are locked too.
    pub async fn hold_inputs(&mut self, mutation: &Mutation, catalog: &Catalog) -> SqlResult<()> {
        let block = self.blocks.open.as_ref().filter(|it| it.transaction.holds(mutation.table));
        let Some(block) = block else { return Ok(()) };
        let (Action::Insert { rows, .. }
        | Action::Update { target: rows, .. }
        | Action::Delete { target: rows }) = &mutation.action;
        let mut inputs = BTreeSet::new();
        tables_read(rows, &mut inputs);
        if inputs.iter().all(|table| block.transaction.holds(*table)) {
            return Ok(());
        }
        self.caller.stop_clock();
        self.lease_tables(&inputs, catalog).await
    }

    /// Keeps others from writing `tables` until the open block ends. A statement found them by
    /// their names in `catalog`, and is bound again if those have changed while it waited.
    async fn lease_tables(
        &mut self,
        tables: &BTreeSet<TableId>,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        for _ in 0..MAX_ATTEMPTS {
            let migration = self.migrate()?;
            if are_renamed(tables, catalog, &migration.private) {
                self.caller.restore_clock();
                return Err(outdated());
            }
            let lease = migration.lease_for(tables, &migration.private);
            if self.take_lease(lease, None).await? {
                self.hold_leased().await?;
                self.caller.restore_clock();
                return Ok(());
            }
        }
        Err(contended())
    }

    /// Makes `lease` the migration's, and reserves the ids through `last_id`. Says false if the
    /// catalog has changed instead, and what is needed has to be worked out again.
    async fn take_lease(&mut self, lease: Lease, last_id: Option<u32>) -> SqlResult<bool> {
        let migration = self.blocks.migration().expect("the caller has begun it");
        if lease == migration.lease && last_id.is_none() {
            return Ok(true);
        }
        let (id, base) = (migration.tenancy.id, migration.base.clone());
        let is_taken = |catalog: &Catalog| {
            lease.locked.iter().any(|table| catalog.lessee(*table).is_some_and(|it| it != id))
        };
        if lease.locked.iter().any(|table| base.is_being_altered(*table)) {
            return await_finished(self.caller, &base).await.map(|()| false);
        }
        let new = Vec::from_iter(lease.locked.difference(&migration.lease.locked).copied());
        if new.iter().any(|it| base.tables.contains_key(it)) {
            await_shards(self.caller).await?;
        }
        self.lock_leases(&new, &base).await?;
        if is_taken(&base) {
            // The last lessee no longer has its lock, so the catalog is about to follow.
            self.caller.await_unlocked(is_taken).await?;
            return Ok(false);
        }
        let mut next = Catalog { version: base.version + 1, ..Catalog::clone(&base) };
        next.last_id = next.last_id.max(last_id.unwrap_or(0));
        next.leases.insert(id, Arc::new(lease.clone()));
        // A lease that was granted after all ends with the transaction, and is nothing that stays.
        let unseen = |error: SqlError| match error.state {
            SqlState::OUTCOME_UNKNOWN => SqlError::refused("the sequencer cannot be reached"),
            _ => error,
        };
        if !swap_unseen(self.caller, &base, next.clone()).await.map_err(unseen)? {
            return Ok(false);
        }
        let migration = self.blocks.open.as_mut().and_then(|block| block.migration.as_mut());
        let migration = migration.expect("it was there above");
        (migration.lease, migration.base) = (lease, Arc::new(next));
        migration.locked_in_order.extend(new);
        self.caller.locals.state.lease = Some(id);
        Ok(true)
    }

    /// After `ROLLBACK TO`, lets others have the `freed` tables, which its lease no longer lists. If that fails, they
    /// have them when the transaction ends.
    pub async fn give_back(&mut self, freed: &[TableId]) {
        let Some(block) = self.blocks.open.as_ref().filter(|_| !freed.is_empty()) else { return };
        let migration = block.migration.as_ref().expect("it has had a lease");
        for _ in 0..MAX_ATTEMPTS {
            let current = self.shared.cluster.catalog();
            let mut next = Catalog::clone(&current);
            // One that has been lost must stay so.
            if next.leases.insert(migration.tenancy.id, Arc::new(migration.lease.clone())).is_none()
            {
                return;
            }
            match swap_unseen(self.caller, &current, next).await {
                Ok(true) => return block.transaction.unlock_leases(freed),
                Ok(false) => {}
                Err(_) => return,
            }
        }
    }

    async fn lock_leases(&mut self, ids: &[TableId], catalog: &Catalog) -> SqlResult<()> {
        let (epoch, block) = (self.caller.read_epoch(), self.blocks.open.as_mut());
        let transaction = &mut block.expect("a block is open").transaction;
        let mut context = self.caller.locals.context(catalog, epoch);
        let locked = transaction.lock_leases(ids, &mut context).await;
        self.caller.progress.raise(context.epoch);
        locked
    }

    /// Has the transaction hold whatever in its lease it does not yet.
    async fn hold_leased(&mut self) -> SqlResult<()> {
        let block = self.blocks.open.as_ref().expect("a block is open");
        let migration = block.migration.as_ref().expect("it has a lease");
        let new = migration.leased().filter(|table| !block.transaction.holds(table.id));
        let (new, base): (Vec<_>, _) = (new.cloned().collect(), migration.base.clone());
        if new.is_empty() {
            return Ok(());
        }
        if new.iter().any(|table| base.tables.contains_key(&table.id)) {
            fence(self.caller, &base).await?;
        }
        let epoch = self.caller.read_epoch();
        let block = self.blocks.open.as_mut().expect("a block is open");
        self.caller.canceller.guard(block.transaction.hold(&new, &base, epoch)).await?
    }

    /// Checks the constraints that the last step added, against the rows as the transaction sees them.
    pub async fn run_tasks(&mut self, tasks: &[Task], catalog: &Catalog) -> SqlResult<()> {
        let checked = self.check_constraints(tasks, catalog).await;
        // The rows that break one may be from after its locks were lost, and then it is refused for that.
        if checked.as_ref().is_err_and(|error| error.state.0.starts_with(b"23")) {
            self.migrate()?;
        }
        checked
    }

    async fn check_constraints(&mut self, tasks: &[Task], catalog: &Catalog) -> SqlResult<()> {
        for task in tasks {
            let epoch = self.caller.read_epoch();
            let block = self.blocks.open.as_mut().expect("a block is open");
            let (transaction, mut context) =
                (&mut block.transaction, self.caller.locals.context(catalog, epoch));
            match task {
                Task::Validate { violations, error } => {
                    let found = transaction.finds_any(violations, &mut context);
                    if self.caller.canceller.guard(found).await?? {
                        return Err(error.clone());
                    }
                }
                Task::FindParents { table, name } => {
                    let found = transaction.find_parents((*table, name), &context);
                    self.caller.canceller.guard(found).await??;
                }
                Task::BuildClaims { table, claims } => {
                    if self.shared.cluster.catalog().tables.contains_key(claims) {
                        let message = "a unique constraint cannot be validated in a transaction";
                        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
                    }
                    let built = transaction.build_claims(*table, *claims, &context);
                    self.caller.progress.raise(self.caller.canceller.guard(built).await??);
                    self.caller.catch_up().await?;
                }
            }
        }
        Ok(())
    }
}
