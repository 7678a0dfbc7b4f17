//! DDL inside a transaction, which commits or rolls back with it.
//!
//! Such a transaction is a *migration*. Its statements are bound to a private catalog: the cluster's,
//! with its own DDL applied. Before it uses a definition that it has changed, it takes a
//! [lease](Lease) on that table, which makes others' writes and DDL on it wait, as PostgreSQL's locks
//! do. Their reads go on. At commit, one epoch shows its writes, installs its DDL and ends the lease.
//!
//! Others may run unrelated DDL meanwhile. The migration's is then applied again on top of that.
//!
//! Invariant: until that epoch, nobody else can see anything of a migration but its lease.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio::time::Instant;
use tributary_query::{Amended, Transaction};
use tributary_schema::{Action, Catalog, Delta, Lease, Mutation, Rel, Table, TableId};
use tributary_sql::Task;
use tributary_value::{Enum, SqlError, SqlResult, SqlState};

use super::Session;
use super::ddl::{MAX_ATTEMPTS, PATIENCE, contended};
use super::settings::NO_TIMEOUT;
use crate::leases::Tenancy;
use crate::wire::Tag;

/// Set in the version of a private catalog, and in no other.
const PRIVATE: u64 = 1 << 63;

pub fn is_private(catalog: &Catalog) -> bool {
    catalog.version & PRIVATE != 0
}

/// What one statement makes of a catalog.
pub type CatalogEdit = Arc<dyn Fn(&Catalog) -> SqlResult<Catalog> + Send + Sync>;

pub struct Migration {
    tenancy: Tenancy,
    /// What it is known to have been granted.
    lease: Lease,
    steps: Vec<Alteration>,
    /// The cluster's catalog that `private` was made from.
    base: Arc<Catalog>,
    private: Arc<Catalog>,
    /// Whether `base` is to stay as it is, since the transaction reads at a snapshot.
    frozen: bool,
}

struct Alteration {
    change: CatalogEdit,
    /// Those that it made, changed or dropped. It has to do the same each time that it is applied.
    tables: BTreeSet<TableId>,
    /// If it made tables or sequences, which are used before the commit: the catalog's last id
    /// before and after. Anything else gets a new id each time.
    ids: Option<RangeInclusive<u32>>,
    /// As it left those that it changed, or that its tables have. The transaction's rows hold the
    /// ranks of their labels, so they must come out the same each time.
    enums: Vec<Arc<Enum>>,
}

fn overtaken() -> SqlError {
    SqlError::refused("could not serialize access due to a concurrent change of the catalog")
}

fn changed_tables(delta: &Delta) -> BTreeSet<TableId> {
    delta.definitions.tables.iter().map(|(id, _)| *id).collect()
}

impl Alteration {
    fn new(change: CatalogEdit, old: &Catalog, new: &Catalog) -> Alteration {
        let delta = Delta::between(old, new);
        let tables = changed_tables(&delta);
        let sequences = delta.definitions.sequences.iter().map(|(id, _)| id.0);
        let makes = tables.iter().map(|id| id.0).chain(sequences).any(|id| id > old.last_id)
            || delta.definitions.enums.iter().any(|(oid, _)| !old.enums.contains_key(oid));
        let ids = makes.then_some(old.last_id..=new.last_id);
        let columns = tables.iter().filter_map(|id| new.tables.get(id)).flat_map(|it| &it.columns);
        let changed = delta.definitions.enums.iter().filter_map(|(_, it)| it.as_ref());
        let enums = columns.filter_map(|it| new.enum_of(it.ty)).chain(changed).cloned().collect();
        Alteration { change, tables, ids, enums }
    }

    fn apply(&self, mut catalog: Catalog) -> SqlResult<Catalog> {
        let last_id = catalog.last_id;
        catalog.last_id = self.ids.as_ref().map_or(last_id, |ids| *ids.start());
        let mut next =
            (self.change)(&catalog).map_err(|error| overtaken().with_detail(error.message))?;
        let again = Alteration::new(self.change.clone(), &catalog, &next);
        if again.tables != self.tables || again.ids != self.ids || again.enums != self.enums {
            return Err(overtaken());
        }
        next.last_id = next.last_id.max(last_id);
        Ok(next)
    }
}

impl Migration {
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.private
    }

    pub fn base_version(&self) -> u64 {
        self.base.version
    }

    /// For a transaction that has taken its snapshot, whose catalog is `pinned`.
    pub fn freeze(&mut self, pinned: &mut Option<Arc<Catalog>>) {
        pinned.get_or_insert_with(|| self.base.clone());
        self.frozen = true;
    }

    pub fn savepoint(&self) -> usize {
        self.steps.len()
    }

    /// Its lease stays as it is.
    pub fn roll_back_to(&mut self, savepoint: usize) -> SqlResult<()> {
        if savepoint < self.steps.len() {
            self.steps.truncate(savepoint);
            self.adopt(self.replayed(&self.base)?);
        }
        Ok(())
    }

    fn replayed(&self, base: &Catalog) -> SqlResult<Catalog> {
        self.steps.iter().try_fold(base.clone(), |catalog, step| step.apply(catalog))
    }

    /// No two of a session's private catalogs have the same version.
    fn adopt(&mut self, private: Catalog) {
        let last =
            if is_private(&self.private) { self.private.version } else { self.tenancy.id.nonce };
        self.private = Arc::new(Catalog { version: last.wrapping_add(1) | PRIVATE, ..private });
    }

    /// Moves on to the cluster's newest catalog. After an error, it is as it was.
    pub fn rebase(&mut self, current: Arc<Catalog>) -> SqlResult<()> {
        if current.version == self.base.version {
            return Ok(());
        }
        if self.lease != Lease::default() && !current.leases.contains_key(&self.tenancy.id) {
            return Err(SqlError::refused(
                "the transaction lost its locks while its node was down",
            ));
        }
        if !Delta::between(&self.base, &current).definitions.is_empty() {
            if self.frozen {
                return Err(overtaken());
            }
            self.adopt(self.replayed(&current)?);
        }
        self.base = current;
        Ok(())
    }

    /// Its lease, with all of `tables`, which `next` or the private catalog defines, and their claims.
    fn lease_for(&self, tables: &BTreeSet<TableId>, next: &Catalog) -> Lease {
        let mut lease = self.lease.clone();
        for id in with_claims(tables, &self.private).into_iter().chain(with_claims(tables, next)) {
            if self.base.tables.contains_key(&id) {
                lease.locked.insert(id);
            } else if let Some(table) = next.tables.get(&id) {
                lease.created.entry(id).or_insert_with(|| table.clone());
            }
        }
        lease
    }

    /// The tables of its lease, as the shards have them.
    fn leased(&self) -> impl Iterator<Item = &Arc<Table>> {
        let locked = self.lease.locked.iter().filter_map(|id| self.base.tables.get(id));
        locked.chain(self.lease.created.values())
    }

    /// The catalog that its commit installs. `since` must show what its constraints were checked
    /// against.
    fn outcome(&self, transaction: &Transaction, since: u64) -> SqlResult<Catalog> {
        let mut next = self.replayed(&self.base)?;
        if next.leases.remove(&self.tenancy.id).is_some() {
            next.since = next.since.max(since);
        }
        // A write that others drafted before the rows were rewritten would have missed that.
        let rewrites = transaction.rewrites_rows();
        for id in self.lease.locked.iter().filter(|_| rewrites) {
            let Some(table) = next.tables.get_mut(id).map(Arc::make_mut) else { continue };
            table.revision += 1;
            next.rewritten.insert(*id, table.revision);
        }
        Ok(next)
    }
}

fn with_claims(tables: &BTreeSet<TableId>, catalog: &Catalog) -> Vec<TableId> {
    let uniques = tables.iter().filter_map(|id| catalog.tables.get(id)).flat_map(|it| &it.uniques);
    tables.iter().copied().chain(uniques.map(|unique| unique.claims)).collect()
}

fn tables_read(rel: &Rel, tables: &mut BTreeSet<TableId>) {
    if let Rel::Table { table, .. } = rel {
        tables.insert(*table);
    }
    rel.inputs().into_iter().for_each(|(input, _)| tables_read(input, tables));
}

impl Session {
    pub(super) fn migration(&self) -> Option<&Migration> {
        self.block.as_ref()?.migration.as_deref()
    }

    /// That of the open block, which becomes one if need be, on the cluster's newest catalog.
    fn migrate(&mut self) -> SqlResult<&mut Migration> {
        let (shared, block) = (&self.shared, self.block.as_mut().expect("a block is open"));
        let migration = block.migration.get_or_insert_with(|| {
            let base = block.pinned.clone().unwrap_or_else(|| shared.cluster.catalog());
            Box::new(Migration {
                tenancy: shared.tenants.admit(&shared.host, &shared.cluster),
                lease: Lease::default(),
                steps: Vec::new(),
                private: base.clone(),
                base,
                frozen: block.pinned.is_some(),
            })
        });
        migration.rebase(shared.cluster.catalog())?;
        Ok(migration)
    }

    /// Applies `change` to the private catalog, and passes on what else it returns. Then its tables
    /// are held. An error fails the transaction, so what is left half done is rolled back.
    pub(super) async fn alter_privately<T>(
        &mut self,
        change: impl Fn(&Catalog) -> SqlResult<(Catalog, T)> + Send + Sync + 'static,
    ) -> SqlResult<T> {
        let change = Arc::new(change);
        let replay: CatalogEdit = {
            let change = change.clone();
            Arc::new(move |catalog| Ok(change(catalog)?.0))
        };
        for _ in 0..MAX_ATTEMPTS {
            let migration = self.migrate()?;
            let last_id = migration.private.last_id.max(migration.base.last_id);
            let old = Catalog { last_id, ..Catalog::clone(&migration.private) };
            let (new, extra) = change(&old)?;
            let step = Alteration::new(replay.clone(), &old, &new);
            let (lease, ids) = (migration.lease_for(&step.tables, &new), step.ids.clone());
            if self.take_lease(lease, ids.map(|ids| *ids.end())).await? {
                let migration = self.block.as_mut().and_then(|block| block.migration.as_mut());
                let migration = migration.expect("it was made above");
                migration.steps.push(step);
                migration.adopt(new);
                self.hold_leased().await?;
                return Ok(extra);
            }
        }
        Err(contended())
    }

    /// What fills a held table must not miss a row that others add to the tables that it copies
    /// from, since those are likely to be dropped next. So they are locked too.
    pub(super) async fn hold_inputs(&mut self, mutation: &Mutation) -> SqlResult<()> {
        let Some(block) = self.block.as_ref().filter(|it| it.transaction.holds(mutation.table))
        else {
            return Ok(());
        };
        let (Action::Insert { rows, .. }
        | Action::Update { target: rows, .. }
        | Action::Delete { target: rows }) = &mutation.action;
        let mut inputs = BTreeSet::new();
        tables_read(rows, &mut inputs);
        if inputs.iter().all(|table| block.transaction.holds(*table)) {
            return Ok(());
        }
        self.lock_tables(&inputs).await
    }

    /// `LOCK TABLE`.
    pub(super) async fn run_lock(&mut self, tables: &BTreeSet<TableId>) -> SqlResult<Tag> {
        self.check_writable("LOCK TABLE")?;
        if self.block.is_none() {
            let message = "LOCK TABLE can only be used in transaction blocks";
            return Err(SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        self.lock_tables(tables).await.map(|()| Tag::plain("LOCK TABLE"))
    }

    /// Keeps others from writing `tables` until the open block ends.
    async fn lock_tables(&mut self, tables: &BTreeSet<TableId>) -> SqlResult<()> {
        for _ in 0..MAX_ATTEMPTS {
            let migration = self.migrate()?;
            if !tables.iter().all(|id| migration.private.tables.contains_key(id)) {
                return Err(overtaken());
            }
            let lease = migration.lease_for(tables, &migration.private);
            if self.take_lease(lease, None).await? {
                self.hold_leased().await?;
                self.start_clock();
                return Ok(());
            }
        }
        Err(contended())
    }

    /// Makes `lease` the migration's, and reserves the ids through `last_id`. Says false if the
    /// catalog has changed instead, and what is needed has to be worked out again.
    async fn take_lease(&mut self, lease: Lease, last_id: Option<u32>) -> SqlResult<bool> {
        let migration = self.migration().expect("the caller has begun it");
        if lease == migration.lease && last_id.is_none() {
            return Ok(true);
        }
        let (id, base) = (migration.tenancy.id, migration.base.clone());
        let is_taken = |catalog: &Catalog| {
            lease.locked.iter().any(|table| catalog.lessee(*table).is_some_and(|it| it != id))
        };
        if is_taken(&base) {
            // Two that each hold something may be waiting for one another.
            let patience = if migration.lease.locked.is_empty() { NO_TIMEOUT } else { PATIENCE };
            self.await_unlocked(Instant::now() + patience, is_taken).await?;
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
        if !self.swap(&base, next.clone()).await.map_err(unseen)? {
            return Ok(false);
        }
        let migration = self.block.as_mut().and_then(|block| block.migration.as_mut());
        let migration = migration.expect("it was there above");
        (migration.lease, migration.base) = (lease, Arc::new(next));
        Ok(true)
    }

    /// Has the transaction hold whatever in its lease it does not yet.
    async fn hold_leased(&mut self) -> SqlResult<()> {
        let block = self.block.as_ref().expect("a block is open");
        let migration = block.migration.as_ref().expect("it has a lease");
        let new = migration.leased().filter(|table| !block.transaction.holds(table.id));
        let (new, base): (Vec<_>, _) = (new.cloned().collect(), migration.base.clone());
        if new.is_empty() {
            return Ok(());
        }
        if new.iter().any(|table| base.tables.contains_key(&table.id)) {
            self.fence(&base).await?;
        }
        let epoch = self.progress.read_epoch(&self.shared.cluster);
        let block = self.block.as_mut().expect("a block is open");
        self.interrupts.cancellable(block.transaction.hold(&new, &base, epoch)).await?
    }

    /// Checks the constraints that the last step added, against the rows as the transaction sees them.
    pub(super) async fn run_tasks_privately(
        &mut self,
        tasks: &[Task],
        catalog: &Catalog,
    ) -> SqlResult<()> {
        for task in tasks {
            let epoch = self.progress.read_epoch(&self.shared.cluster);
            let block = self.block.as_mut().expect("a block is open");
            let (transaction, mut context) =
                (&mut block.transaction, self.locals.context(catalog, epoch));
            match task {
                Task::Validate { violations, error } => {
                    let found = transaction.finds_any(violations, &mut context);
                    if self.interrupts.cancellable(found).await?? {
                        return Err(error.clone());
                    }
                }
                Task::BuildClaims { table, claims } => {
                    if self.shared.cluster.catalog().tables.contains_key(claims) {
                        let message = "a unique constraint cannot be validated in a transaction";
                        return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
                    }
                    let built = transaction.build_claims(*table, *claims, &context);
                    self.progress.raise(self.interrupts.cancellable(built).await??);
                    self.catch_up().await?;
                }
            }
        }
        Ok(())
    }

    pub(super) async fn commit_migration(
        &mut self,
        mut migration: Migration,
        mut transaction: Transaction,
    ) -> SqlResult<()> {
        for _ in 0..MAX_ATTEMPTS {
            self.locals.deadline = Instant::now() + PATIENCE;
            let id = migration.tenancy.id;
            let is_taken = |catalog: &Catalog| {
                transaction.involves(|table| catalog.lessee(table).is_some_and(|it| it != id))
            };
            self.await_unlocked(self.locals.deadline, is_taken).await?;
            migration.rebase(self.shared.cluster.catalog())?;
            let (current, epoch) =
                (&migration.base, self.progress.read_epoch(&self.shared.cluster));
            let next = migration.outcome(&transaction, epoch.0)?;
            super::bounds::check_swap(current, &next)?;
            let mut context = self.locals.context(&migration.private, epoch);
            let outcome = transaction.commit_with((current, &next), &mut context).await;
            let sources = next.sources.keys().filter(|id| !current.sources.contains_key(*id));
            let sources: Vec<_> = sources.copied().collect();
            let committed = match self.acknowledge(outcome).await? {
                Amended::Committed(epoch) => self.await_everywhere(epoch).await.map(|()| true)?,
                Amended::Overtaken => false,
                Amended::Needless if Delta::between(current, &next).is_empty() => true,
                Amended::Needless => self.swap(current, next).await?,
            };
            if committed {
                // It is too late to fail.
                if let Err(error) = self.await_published(&sources).await {
                    let message = format!("an index or cache is not ready: {}", error.message);
                    self.out.warning(SqlState::WARNING, &message);
                }
                self.start_clock();
                return Ok(());
            }
        }
        Err(contended())
    }
}
