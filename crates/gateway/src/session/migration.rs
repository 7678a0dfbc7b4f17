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
use std::time::Duration;

use tributary_query::{Amended, Engine, Transaction};
use tributary_schema::{
    Catalog, Delta, Lease, Map, Restart, Role, SequenceId, Sql, Table, TableId, View,
};
use tributary_sql::reads_column;
use tributary_value::{Enum, SqlError, SqlResult, Type};

use super::caller::Caller;
use super::ddl::restart;
use super::doubt::Doubt;
use super::locks::await_leases;
use super::swap::{
    MAX_ATTEMPTS, PATIENCE, await_everywhere, await_published_or_warn, contended,
    enforce_revocations, leave_as_it_is, swap,
};
use crate::codec::Output;
use crate::leases::Tenancy;

/// Set in the version of a private catalog, and in no other.
const PRIVATE: u64 = 1 << 63;

pub fn is_private(catalog: &Catalog) -> bool {
    catalog.version & PRIVATE != 0
}

/// What one statement makes of a catalog.
pub type CatalogEdit = Arc<dyn Fn(&Catalog) -> SqlResult<Catalog> + Send + Sync>;

pub struct Migration {
    pub tenancy: Tenancy,
    /// What it is known to have been granted.
    pub lease: Lease,
    /// What that locks, for savepoints to go back in.
    pub locked_in_order: Vec<TableId>,
    steps: Vec<Alteration>,
    /// The cluster's catalog that `private` was made from.
    pub base: Arc<Catalog>,
    pub private: Arc<Catalog>,
    /// Whether `base` is to stay as it is, since the transaction reads at a snapshot.
    frozen: bool,
}

/// How far a migration has got.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    steps: usize,
    locked: usize,
}

/// One statement of a migration, which can be applied again to another catalog.
pub struct Alteration {
    change: CatalogEdit,
    /// Those that it made, changed or dropped. It has to do the same each time that it is applied.
    pub tables: BTreeSet<TableId>,
    /// If it made tables, sequences or roles, which are used before the commit: the catalog's last id
    /// before and after. Anything else gets a new id each time.
    pub ids: Option<RangeInclusive<u32>>,
    /// As it left those that it changed, or that its tables have. The transaction's rows hold the
    /// ranks of their labels, so they must come out the same each time.
    enums: Vec<Arc<Enum>>,
    /// As it found those that it changed. It knows them by name, which another role may have next.
    roles: Vec<Option<Role>>,
    /// It knows these by name too, and must not come upon others.
    subjects: BTreeSet<Subject>,
    setval: Option<Setval>,
    /// The first ids of the sequences that it [redefined](tributary_sql::Applied::redefined).
    redefined: Vec<SequenceId>,
}

/// A `setval` of a sequence that the migration has defined. It lasts for as long as the definition that it `found`.
#[derive(Clone, Copy)]
pub struct Setval {
    found: Definition,
    to: Restart,
}

/// All of a sequence but its name and its owner. A column's new type alters only an identity's, as in PostgreSQL.
#[derive(Clone, Copy, PartialEq)]
struct Definition {
    id: SequenceId,
    ty: Option<Type>,
    bounds: (Option<i64>, Option<i64>),
    first: i64,
    cache: i64,
    /// How many steps have redefined it. Values cannot tell: a step may restate them, and a new owner declares a type.
    redefinitions: usize,
}

impl Definition {
    fn of(sequence: &str, catalog: &Catalog, steps: &[Alteration]) -> Option<Definition> {
        let it = catalog.sequence_named(sequence)?;
        let ty = it.identity.map(|_| catalog.sequence_type(it));
        Some(Definition {
            id: it.id,
            ty,
            bounds: (it.min, it.max),
            first: it.first,
            cache: it.cache,
            redefinitions: steps
                .iter()
                .filter(|step| step.redefined.contains(&it.first_id))
                .count(),
        })
    }
}

/// Something that a statement has dropped, that its views read, or that its tables draw from. No lease
/// covers it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// By its name and SQL.
    View(String, Sql),
    Cache(String, String),
    Sequence(SequenceId),
    Enum(u32),
    Table(TableId, String),
    Column(TableId, usize, String),
}

/// What the names in `view` have been bound to.
fn inputs(view: &View, catalog: &Catalog) -> Vec<Subject> {
    let rel = &view.query.rel;
    let views = view.views.iter().filter_map(|name| catalog.views.get(name));
    let mut inputs: Vec<_> =
        views.map(|it| Subject::View(it.name.clone(), it.sql.clone())).collect();
    let sequences = catalog.sequences.values().filter(|it| it.is_used_by(rel));
    inputs.extend(sequences.map(|it| Subject::Sequence(it.first_id)));
    for table in rel.tables().iter().filter_map(|id| catalog.tables.get(id)) {
        inputs.push(Subject::Table(table.id, table.name.clone()));
        let read = table.visible_columns().filter(|(at, _)| reads_column(rel, table.id, *at));
        inputs.extend(read.map(|(at, column)| Subject::Column(table.id, at, column.name.clone())));
    }
    inputs
}

/// Those of a statement that has made `new` of `old`, and changed `tables`.
fn subjects(old: &Catalog, new: &Catalog, tables: &BTreeSet<TableId>) -> BTreeSet<Subject> {
    fn dropped<'a, K: Ord + Clone, V: PartialEq + Clone>(
        old: &'a Map<K, V>,
        new: &Map<K, V>,
    ) -> impl Iterator<Item = &'a V> {
        let edits = old.edits(new).into_iter();
        edits.filter(|(_, now)| now.is_none()).filter_map(|(key, _)| old.get(&key))
    }
    let mut subjects = BTreeSet::new();
    let columns = tables.iter().filter_map(|id| new.tables.get(id)).flat_map(|it| &it.columns);
    for default in columns.filter_map(|column| column.default.as_ref()) {
        default.visit(&mut |node| {
            subjects.extend(new.sequence_called(node).map(|it| Subject::Sequence(it.first_id)))
        });
    }
    // What goes with a table goes whenever it was made.
    if tables.is_empty() {
        let views = dropped(&old.views, &new.views);
        subjects.extend(views.map(|it| Subject::View(it.name.clone(), it.sql.clone())));
        let caches = dropped(&old.caches, &new.caches);
        subjects.extend(caches.map(|it| Subject::Cache(it.name.clone(), it.sql.clone())));
        let sequences = dropped(&old.sequences, &new.sequences);
        subjects.extend(sequences.map(|it| Subject::Sequence(it.first_id)));
        subjects.extend(dropped(&old.enums, &new.enums).map(|it| Subject::Enum(it.oid)));
        for view in old.views.edits(&new.views).iter().filter_map(|(_, it)| it.as_ref()) {
            // A restart changes the views that draw from its sequence, but binds none of their names.
            if old.views.get(&view.name).is_none_or(|it| it.sql != view.sql) {
                subjects.extend(inputs(view, new));
            }
        }
    }
    subjects
}

/// The tables under the views that `new` adds or redefines. A migration that has locked one may be about to
/// give its name to another table, so those views wait for it.
pub fn tables_newly_viewed(old: &Catalog, new: &Catalog) -> Vec<TableId> {
    let views = old.views.edits(&new.views).into_iter().filter_map(|(_, view)| view);
    let is_new = |view: &Arc<View>| old.views.get(&view.name).is_none_or(|it| it.sql != view.sql);
    views.filter(is_new).flat_map(|view| view.query.rel.tables()).collect()
}

fn overtaken() -> SqlError {
    SqlError::refused("could not serialize access due to a concurrent change of the catalog")
}

fn changed_tables(delta: &Delta) -> BTreeSet<TableId> {
    delta.definitions.tables.iter().map(|(id, _)| *id).collect()
}

impl Alteration {
    pub fn new(change: CatalogEdit, old: &Catalog, new: &Catalog) -> Alteration {
        let delta = Delta::between(old, new);
        let tables = changed_tables(&delta);
        let sequences = delta.definitions.sequences.iter().map(|(id, _)| id.0);
        let roles = old.roles.edits(&new.roles);
        let roles: Vec<_> = roles.iter().map(|(name, _)| old.roles.get(name).cloned()).collect();
        let makes = tables.iter().map(|id| id.0).chain(sequences).any(|id| id > old.last_id)
            || roles.contains(&None)
            || delta.definitions.enums.iter().any(|(oid, _)| !old.enums.contains_key(oid));
        let ids = makes.then_some(old.last_id..=new.last_id);
        let columns = tables.iter().filter_map(|id| new.tables.get(id)).flat_map(|it| &it.columns);
        let changed = delta.definitions.enums.iter().filter_map(|(_, it)| it.as_ref());
        let enums = columns.filter_map(|it| new.enum_of(it.ty)).chain(changed).cloned().collect();
        let subjects = subjects(old, new, &tables);
        Alteration { change, tables, ids, enums, roles, subjects, setval: None, redefined: vec![] }
    }

    fn apply(&self, mut catalog: Catalog) -> SqlResult<Catalog> {
        let last_id = catalog.last_id;
        catalog.last_id = self.ids.as_ref().map_or(last_id, |ids| *ids.start());
        let mut next =
            (self.change)(&catalog).map_err(|error| overtaken().with_detail(error.message))?;
        let again = Alteration::new(self.change.clone(), &catalog, &next);
        if again.tables != self.tables
            || again.ids != self.ids
            || again.enums != self.enums
            || again.roles != self.roles
            || !again.subjects.is_subset(&self.subjects)
        {
            return Err(overtaken());
        }
        next.last_id = next.last_id.max(last_id);
        Ok(next)
    }
}

impl Migration {
    pub fn new(tenancy: Tenancy, base: Arc<Catalog>, frozen: bool) -> Migration {
        let ((lease, locked_in_order, steps), private) = (Default::default(), base.clone());
        Migration { tenancy, lease, locked_in_order, steps, private, base, frozen }
    }

    /// Adds a statement, which has made `private` of the private catalog.
    pub fn push(&mut self, step: Alteration, private: Catalog) {
        self.steps.push(step);
        self.adopt(private);
    }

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

    pub fn savepoint(&self) -> Mark {
        Mark { steps: self.steps.len(), locked: self.locked_in_order.len() }
    }

    /// Returns what its lease no longer needs.
    pub fn roll_back_to(&mut self, Mark { steps, locked }: Mark) -> SqlResult<Vec<TableId>> {
        let mut needed = BTreeSet::new();
        if steps < self.steps.len() {
            let undone = self.steps.split_off(steps);
            self.adopt(self.replayed(&self.base)?);
            for step in undone {
                needed.extend(self.keep_setval(step)?);
            }
        }
        let later = self.locked_in_order.split_off(locked).into_iter();
        let (kept, freed): (Vec<_>, Vec<_>) = later.partition(|id| needed.contains(id));
        self.locked_in_order.extend(kept);
        freed.iter().for_each(|id| _ = self.lease.locked.remove(id));
        Ok(freed)
    }

    /// Takes an undone step again, if it is a `setval` whose sequence is still as it found it. The sequence gets the
    /// id that it had, and so goes on after the numbers that it has given. Returns the lock that keeps others from drawing.
    fn keep_setval(&mut self, step: Alteration) -> SqlResult<Option<TableId>> {
        let (Some(Setval { found, to }), Some(ids)) = (step.setval, step.ids) else {
            return Ok(None);
        };
        let name = self.private.sequences.get(&found.id).map(|it| it.name.clone());
        let stands = |name: &String| {
            Definition::of(name, &self.private, &self.steps) == Some(found)
                && self.has_defined(name)
        };
        let Some(name) = name.filter(stands) else { return Ok(None) };
        let lock = self.base.sequence_named(&name).map(|it| it.id.lock());
        // The step is made anew, since a table or a view that drew from the sequence may have been undone.
        let change = restart([(name, to)].into());
        let change: CatalogEdit = Arc::new(move |it| Ok(super::bounds::apply(it, &change)?.0));
        let old = Catalog { last_id: *ids.start(), ..Catalog::clone(&self.private) };
        let new = change(&old)?;
        let again = Alteration { setval: step.setval, ..Alteration::new(change, &old, &new) };
        self.push(again, Catalog { last_id: new.last_id.max(self.private.last_id), ..new });
        Ok(lock)
    }

    /// Describes a `setval` that is about to become a step.
    pub fn setval(&self, sequence: &str, to: Restart) -> Option<Setval> {
        Definition::of(sequence, &self.private, &self.steps).map(|found| Setval { found, to })
    }

    /// Says that the last step was that.
    pub fn note_setval(&mut self, setval: Option<Setval>) {
        self.steps.last_mut().expect("a step was just added").setval = setval;
    }

    /// Says that the last step has redefined the sequences with these first ids.
    pub fn note_redefined(&mut self, sequences: Vec<SequenceId>) {
        self.steps.last_mut().expect("a step was just added").redefined = sequences;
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
            // Any query may ask for an ordering, and none is read at a snapshot from before it was built.
            if self.frozen && !current.differs_only_in_orderings(&self.base) {
                return Err(overtaken());
            }
            self.adopt(self.replayed(&current)?);
        }
        self.base = current;
        Ok(())
    }

    /// Whether it has made, restarted or altered the sequence of this name, other than in its owner.
    pub fn has_defined(&self, sequence: &str) -> bool {
        Definition::of(sequence, &self.private, &self.steps)
            != Definition::of(sequence, &self.base, &[])
    }

    /// Moves on past a `setval` of its own, which has made `installed` of `replaced`. That changes
    /// nothing that a snapshot reads.
    pub fn pass_restart(&mut self, replaced: &Catalog, installed: &Arc<Catalog>) -> SqlResult<()> {
        self.rebase(Arc::new(replaced.clone()))?;
        self.adopt(self.replayed(installed)?);
        self.base = installed.clone();
        Ok(())
    }

    /// Its lease, with all of `tables`, which `next` or the private catalog defines, and their claims.
    /// And with the sequences that `next` has restarted or made anew, since it draws from its own.
    pub fn lease_for(&self, tables: &BTreeSet<TableId>, next: &Catalog) -> Lease {
        let mut lease = self.lease.clone();
        for id in with_claims(tables, &self.private).into_iter().chain(with_claims(tables, next)) {
            if self.base.tables.contains_key(&id) {
                lease.locked.insert(id);
            } else if let Some(table) = next.tables.get(&id) {
                lease.created.entry(id).or_insert_with(|| table.clone());
            }
        }
        let made = self.private.sequences.edits(&next.sequences);
        let made = made.iter().filter_map(|(id, it)| {
            it.as_ref().filter(|_| !self.private.sequences.contains_key(id))
        });
        lease.locked.extend(
            made.filter_map(|it| self.base.sequence_named(&it.name)).map(|it| it.id.lock()),
        );
        lease
    }

    /// The tables of its lease, as the shards have them.
    pub fn leased(&self) -> impl Iterator<Item = &Arc<Table>> {
        let locked = self.lease.locked.iter().filter_map(|id| self.base.tables.get(id));
        locked.chain(self.lease.created.values())
    }

    /// The catalog that its commit installs. `since` must show what its constraints were checked
    /// against.
    fn outcome(&self, since: u64) -> SqlResult<Catalog> {
        let mut next = self.replayed(&self.base)?;
        if next.leases.remove(&self.tenancy.id).is_some() {
            next.since = next.since.max(since);
        }
        // PostgreSQL would have made the lock wait for the writes that others have drafted, so
        // whatever was done under it should have seen them.
        self.lease.locked.iter().for_each(|id| next.mark_rewritten(*id));
        Ok(next)
    }

    /// Installs its catalog in the epoch that shows the writes of `transaction`.
    pub async fn commit(
        mut self: Box<Self>,
        mut transaction: Transaction,
        engine: &Engine,
        caller: &mut Caller,
        out: &mut Output,
    ) -> SqlResult<()> {
        for _ in 0..MAX_ATTEMPTS {
            caller.allow(PATIENCE);
            caller.assure(Duration::ZERO).await?;
            let (id, viewed) = (self.tenancy.id, tables_newly_viewed(&self.base, &self.private));
            let tables = || transaction.tables().chain(viewed.iter().copied());
            await_leases(engine, caller, |_| tables().collect()).await?;
            self.rebase(caller.cluster.catalog())?;
            // Its ops would pass for the lessee's.
            if tables().any(|table| self.base.lessee(table).is_some_and(|it| it != id)) {
                continue;
            }
            caller.settings().check_login()?;
            let (current, epoch) = (&self.base, caller.read_epoch());
            let next = self.outcome(epoch.0)?;
            super::bounds::check_swap(current, &next)?;
            let mut context = caller.locals.context(&self.private, epoch);
            let outcome = transaction.commit_with((current, &next), &mut context).await;
            let sources = next.sources.keys().filter(|id| !current.sources.contains_key(*id));
            let sources: Vec<_> = sources.copied().collect();
            let cluster = caller.cluster.clone();
            let doubt = || Doubt::of_catalog(current.version, cluster.last_ticket());
            let committed = match caller.conclude(outcome, doubt).await? {
                Amended::Committed(epoch) => {
                    await_everywhere(caller, epoch).await.map(|()| true)?
                }
                Amended::Overtaken => false,
                Amended::Needless if Delta::between(current, &next).is_empty() => {
                    leave_as_it_is(caller, current).await?
                }
                Amended::Needless => swap(caller, current, next).await?,
            };
            if committed {
                transaction.unlock_since(None);
                caller.stop_clock();
                enforce_revocations(caller, current, out).await;
                await_published_or_warn(caller, out, &sources).await;
                caller.restore_clock();
                return Ok(());
            }
        }
        Err(contended())
    }
}

fn with_claims(tables: &BTreeSet<TableId>, catalog: &Catalog) -> Vec<TableId> {
    let uniques = tables.iter().filter_map(|id| catalog.tables.get(id)).flat_map(|it| &it.uniques);
    tables.iter().copied().chain(uniques.map(|unique| unique.claims)).collect()
}
