//! Turns a mutation into ops for the shards.
//!
//! One that names its rows by primary key needs no read, and takes the [`direct`] way. Any other,
//! and any whose answer is needed before it commits, is [`draft`]ed against one state of the tables.
//! So is one that a foreign key has a say in, which [`enforce`] then adds to.

mod change;
mod deferral;
mod direct;
mod draft;
mod enforce;
mod insert;
mod keyed;
mod keyless;
mod link;
mod pieces;
mod react;
mod revise;
mod writer;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use deferral::Schedule;
pub(crate) use deferral::{Deferral, Deferrals};
pub(crate) use direct::Ops;
use direct::is_portable;
pub(crate) use draft::{Assurance, Draft};
pub(crate) use enforce::{Enforcer, Views};
pub(crate) use link::Link;
pub(crate) use pieces::Pieces;
pub(crate) use revise::Revisions;
use tributary_schema::{
    Action, Catalog, Mutation, OnConflict, Rel, SourceId, Table, TableId, TableMode, Unique, Upsert,
};
use tributary_shard::{Expect, OnDuplicate, Op, Reply, Verb};
use tributary_value::{
    AmbientCall, Expr, Row, Scope, SqlError, SqlResult, SqlState, Type, Value, meter,
};

use crate::exec::Statement;
use crate::locks::reads_unlocked_rows;
use crate::plan;
use crate::reach::{Reach, given, reach_of};
use crate::scalar::{pick, row_size};
use crate::tables::{encoded_key, spooled, table_of};

/// The most ops, and about the most bytes of rows, that one write keeps in memory. More go in [`pieces`].
pub(crate) const MAX_OPS: usize = 250_000;
/// Room for the largest row and more. Every replica holds a write whole, in one entry of its log.
const MAX_BYTES: usize = 96 << 20;
/// For a new row's key, once it is encoded. The store keeps whole keys in memory, for each of its files.
const MAX_KEY_BYTES: usize = 256 << 10;
/// What a `RETURNING` that cannot be refused may add to each row.
const MOST_ADDED_BYTES: usize = 1 << 10;

/// What an `INSERT`, `UPDATE` or `DELETE` did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Affected {
    pub count: u64,
    /// The rows of `RETURNING`.
    pub rows: Vec<Row>,
}

/// A mutation, analysed once for many executions against one version of the catalog.
#[derive(Debug)]
pub struct PreparedWrite(Kind);

#[derive(Debug)]
enum Kind {
    Rows(Box<RowWrite>),
    Truncate(Vec<TableId>),
}

#[derive(Debug)]
struct RowWrite {
    target: Arc<Target>,
    action: Action,
    returning: Vec<Expr>,
    /// If it is an update or delete of the table under at most a filter: that filter.
    filter: Option<Expr>,
    /// If that filter names one row: its primary key.
    key: Option<Vec<Expr>>,
    /// If it names one by a `UNIQUE` instead.
    claimed: Option<keyed::Claimed>,
    direct: Option<direct::Direct>,
    /// Whether it has a `FOR UPDATE`, or calls for an advisory lock.
    locks: bool,
    changes_session: bool,
    is_volatile: bool,
    /// Whether it calls anything that leaves a trace, such as `nextval`.
    has_effects: bool,
    /// The tables that foreign keys may make it read or write. Empty if none has a say in it.
    linked: BTreeSet<TableId>,
    /// See [`PreparedWrite::part_of_copy`].
    is_partial: bool,
}

/// A table that is written, with the tables that hold its claims.
#[derive(Debug)]
pub(crate) struct Target {
    pub table: Arc<Table>,
    claims: Vec<Arc<Table>>,
    /// See [`Catalog::key_columns`].
    keyed: Vec<usize>,
    /// The foreign keys by which its rows have parents, and those by which they have children.
    parents: Vec<Link>,
    children: Vec<Link>,
}

/// How much a write holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    ops: usize,
    bytes: usize,
    /// Of the rows that its checks expect. They have an allowance of their own, so that the largest
    /// row can be both checked and written.
    expected: usize,
}

pub(crate) fn too_large() -> SqlError {
    let limits = format!("Such a write may hold {MAX_OPS} rows and {} MiB.", MAX_BYTES >> 20);
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the write is too large")
        .with_detail(limits)
        .with_hint(
            "Split it up, or load rows with COPY outside a transaction, \
             after SET tributary.copy_in_batches = on.",
        )
}

/// Whether a statement that has failed so might do better in [`pieces`].
pub(crate) fn did_not_fit(error: &SqlError) -> bool {
    *error == too_large() || *error == spooled() || error.state == SqlState::OUT_OF_MEMORY
}

impl Size {
    pub fn new(ops: usize, bytes: usize) -> Size {
        Size { ops, bytes, expected: 0 }
    }

    /// Fails if no write can have so many ops.
    pub fn check(ops: usize) -> SqlResult<()> {
        Size::new(ops, 0).plus(Size::default()).map(drop)
    }

    pub fn plus(self, other: Size) -> SqlResult<Size> {
        let sum = Size {
            ops: self.ops + other.ops,
            bytes: self.bytes + other.bytes,
            expected: self.expected + other.expected,
        };
        let fits = sum.ops <= MAX_OPS && sum.bytes.max(sum.expected) <= MAX_BYTES;
        if fits { Ok(sum) } else { Err(too_large()) }
    }

    /// Roughly what it takes in memory.
    pub fn footprint(self) -> usize {
        self.bytes + self.expected + self.ops * size_of::<Op>()
    }

    /// A transaction keeps a statement even if it has no ops.
    pub fn with_statement(self) -> Size {
        Size { ops: self.ops.max(1), ..self }
    }

    pub fn of(ops: &[Op]) -> Size {
        // A value that ops share is sent once for each.
        let of_rows = |row: &Option<Row>| row.as_deref().map_or(0, row_size);
        let of_filter = |filter: &Option<Expr>| filter.as_ref().map_or(0, Expr::weight);
        let of_set = |set: &[(usize, Expr)]| set.iter().map(|(_, it)| it.weight()).sum::<usize>();
        let of_key = |key: &Row| key.iter().map(Value::weight).sum::<usize>();
        let bytes = |op: &Op| match &op.verb {
            Verb::Insert { row, on_duplicate: OnDuplicate::Update(upsert) } => {
                row_size(row) + of_set(&upsert.set) + of_filter(&upsert.condition)
            }
            Verb::Insert { row, .. } => row_size(row),
            Verb::Swap { key, old, new } => of_rows(old).max(of_rows(new)).max(of_key(key)),
            Verb::Put { key, row } => of_rows(row).max(of_key(key)),
            Verb::Update { key, set, filter } => of_key(key) + of_set(set) + of_filter(filter),
            Verb::Delete { key, filter } | Verb::Read { key, filter } => {
                of_key(key) + of_filter(filter)
            }
            Verb::Vacate { key, old } => row_size(old).max(of_key(key)),
        };
        let expected = |op: &Op| match &op.expect {
            Some(Expect::Rows(rows)) => rows.iter().map(|row| row_size(row)).sum(),
            _ => 0,
        };
        Size {
            ops: ops.len(),
            bytes: ops.iter().map(bytes).sum(),
            expected: ops.iter().map(expected).sum(),
        }
    }
}

impl Target {
    /// The table, with what a write needs to know of its constraints.
    pub fn new(table: TableId, catalog: &Catalog) -> SqlResult<Self> {
        let table = table_of(catalog, table)?.clone();
        let claims = table.uniques.iter().map(|unique| table_of(catalog, unique.claims).cloned());
        let (mut parents, mut children) = (Vec::new(), Vec::new());
        for key in catalog.foreign_keys() {
            if key.child == table.id && key.rules.binds_children {
                parents.push(Link::new(key, catalog)?);
            }
            if key.parent == table.id && key.rules.binds_parents {
                children.push(Link::new(key, catalog)?);
            }
        }
        Ok(Self {
            claims: claims.collect::<SqlResult<_>>()?,
            keyed: catalog.key_columns(&table),
            table,
            parents,
            children,
        })
    }

    /// Whether its rows need parents.
    pub fn has_parents(&self) -> bool {
        !self.parents.is_empty()
    }

    /// Its columns in each foreign key, on either side.
    fn linked_columns(&self) -> impl Iterator<Item = &Vec<usize>> {
        let referenced = self.children.iter().map(|link| &link.referenced);
        referenced.chain(self.parents.iter().map(|link| &link.columns))
    }

    /// See [`RowWrite::linked`].
    fn tables_linked(&self, action: &Action, catalog: &Catalog) -> BTreeSet<TableId> {
        let (set, inserts, deletes): (&[_], _, _) = match action {
            Action::Insert { on_conflict, .. } => {
                let upsert = on_conflict.as_ref().and_then(|it| it.update.as_ref());
                (upsert.map_or(&[], |upsert| &upsert.set), true, false)
            }
            Action::Update { set, .. } => (set, false, false),
            Action::Delete { .. } => (&[], false, true),
        };
        let sets = |columns: &[usize]| set.iter().any(|(column, _)| columns.contains(column));
        let is_new = inserts || sets(&self.table.key);
        let parents = self.parents.iter().filter(|link| is_new || sets(&link.columns));
        let children = self.children.iter().filter(|link| deletes || sets(&link.referenced));
        let mut linked: BTreeSet<_> = parents.map(|link| link.parent.id).collect();
        let mut pending: Vec<_> = children.map(|it| (it.child.id, it.rules.acts())).collect();
        let mut written = BTreeSet::new();
        while let Some((table, is_written)) = pending.pop() {
            linked.insert(table);
            if is_written && written.insert(table) {
                let keys = catalog.foreign_keys().filter(|key| key.parent == table);
                pending.extend(keys.map(|key| (key.child, key.rules.acts())));
            }
        }
        linked
    }

    /// Its own, and those of its claims.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        [&self.table].into_iter().chain(&self.claims)
    }

    pub fn uniques(&self) -> impl Iterator<Item = (&Unique, &Arc<Table>)> {
        self.table.uniques.iter().zip(&self.claims)
    }

    /// The row by which `row` claims its values of `unique`, unless one of them is null.
    pub fn claim(&self, unique: &Unique, row: &[Value]) -> Option<Row> {
        Some([unique.claimed_by(row)?, pick(row, &self.table.key)].concat())
    }

    /// Appends the ops that insert `row`, and then its claims.
    pub fn insert(
        &self,
        row: Row,
        on_duplicate: OnDuplicate,
        returning: bool,
        ops: &mut Vec<Op>,
    ) -> SqlResult<()> {
        check_key(&self.table, &row)?;
        let claim = |(unique, claims): (_, &Arc<Table>)| {
            let row = self.claim(unique, &row)?;
            let on_duplicate = OnDuplicate::Fail;
            Some(
                check_key(claims, &row)
                    .map(|()| Op::new(claims, Verb::Insert { row, on_duplicate })),
            )
        };
        let claims: Vec<Op> = self.uniques().filter_map(claim).collect::<SqlResult<_>>()?;
        ops.push(Op { returning, ..Op::new(&self.table, Verb::Insert { row, on_duplicate }) });
        ops.extend(claims);
        Ok(())
    }

    /// Whether changing `column` changes a key or a reference.
    fn is_keyed_by(&self, column: usize) -> bool {
        self.keyed.contains(&column)
            || self.linked_columns().any(|columns| columns.contains(&column))
    }

    /// Whether a shard can settle `on_conflict` by itself.
    fn settles_in_place(&self, on_conflict: &OnConflict) -> bool {
        let stays =
            |(column, expr): &(usize, Expr)| !self.is_keyed_by(*column) && is_portable(expr);
        let suits = |upsert: &Upsert| {
            upsert.set.iter().all(stays) && upsert.condition.iter().all(is_portable)
        };
        self.claims.is_empty() && !self.has_parents() && on_conflict.update.iter().all(suits)
    }
}

impl PreparedWrite {
    /// Works out once what every execution of the statement needs to know of its table.
    pub fn new(mutation: Mutation, catalog: &Catalog) -> SqlResult<Arc<Self>> {
        Ok(Arc::new(Self(Kind::Rows(Box::new(RowWrite::new(mutation, catalog)?)))))
    }

    /// The same for some rows of a `COPY`. Their parents may be among its later rows, and so are
    /// looked for only by [`Transaction::set_constraints`](crate::Transaction::set_constraints).
    pub(crate) fn part_of_copy(mutation: Mutation, catalog: &Catalog) -> SqlResult<Arc<Self>> {
        let write = RowWrite { is_partial: true, ..RowWrite::new(mutation, catalog)? };
        Ok(Arc::new(Self(Kind::Rows(Box::new(write)))))
    }

    /// Empties `tables` in one write. Its count is zero.
    pub fn truncate(tables: Vec<TableId>) -> Arc<Self> {
        Arc::new(Self(Kind::Truncate(tables)))
    }

    pub(crate) fn explain(
        &self,
        catalog: &Catalog,
        published: &dyn Fn(SourceId) -> bool,
    ) -> SqlResult<Vec<String>> {
        let Kind::Rows(write) = &self.0 else { return Ok(vec!["TRUNCATE on every shard".into()]) };
        let title = format!("{} {}", self.command(), write.target.table.name);
        if write.direct.is_some() {
            return Ok(vec![format!("{title} by key, with no read")]);
        }
        let reads = plan::explain(write.rows(), catalog, published)?.into_iter();
        Ok([title].into_iter().chain(reads.map(|line| format!("  {line}"))).collect())
    }

    pub(crate) fn command(&self) -> &'static str {
        match &self.0 {
            Kind::Truncate(_) => "TRUNCATE",
            Kind::Rows(write) => match write.action {
                Action::Insert { .. } => "INSERT",
                Action::Update { .. } => "UPDATE",
                Action::Delete { .. } => "DELETE",
            },
        }
    }

    /// The tables that it writes, apart from those of their claims, and those of its foreign keys.
    pub fn tables<'a>(&'a self, catalog: &'a Catalog) -> Vec<&'a Arc<Table>> {
        match &self.0 {
            Kind::Rows(write) => {
                let linked = write.linked.iter().flat_map(|id| catalog.tables.get(id));
                [&write.target.table].into_iter().chain(linked).collect()
            }
            Kind::Truncate(tables) => tables.iter().flat_map(|id| catalog.tables.get(id)).collect(),
        }
    }

    /// What its outcome can depend on.
    pub fn reach(&self, params: &[Value], catalog: &Catalog) -> Reach {
        let whole = self.tables(catalog).into_iter().map(|table| (table.id, None));
        let Kind::Rows(write) = &self.0 else { return whole.collect() };
        let (target, mut reach) = (&write.target, reach_of(write.rows(), params, catalog));
        let stays = |set: &[(usize, Expr)]| set.iter().all(|it| !target.is_keyed_by(it.0));
        let upsert = write.on_conflict().and_then(|it| it.update.as_ref());
        match &write.action {
            Action::Delete { .. } => {}
            Action::Update { set, .. } if stays(set) => {}
            Action::Insert { rows: Rel::Values { rows, .. }, .. }
                if target.claims.is_empty() && upsert.is_none_or(|it| stays(&it.set)) =>
            {
                let shard_key = |row: &[Expr]| given(&row[*target.table.key.first()?], params);
                let hash =
                    |row: &[Expr]| shard_key(row).as_ref().map(tributary_value::key::shard_hash);
                reach.extend(rows.iter().map(|row| (target.table.id, hash(row))));
            }
            _ => _ = reach.insert((target.table.id, None)),
        }
        reach.extend(write.linked.iter().map(|table| (*table, None)));
        reach
    }

    /// Whether its ops, with their guards, say all that it depends on. If not, it takes a
    /// [`Transaction`](crate::Transaction) to make it serializable.
    pub fn is_self_contained(&self) -> bool {
        let Kind::Rows(write) = &self.0 else { return true };
        write.key.is_some()
            || matches!(write.action, Action::Insert { rows: Rel::Values { .. }, .. })
    }

    /// Whether it is an `INSERT` whose rows come from no table.
    pub(crate) fn inserts_given_rows(&self) -> bool {
        matches!(&self.0, Kind::Rows(it) if matches!(it.action, Action::Insert { .. }))
            && !self.searches()
    }

    /// Whether a foreign key has a say in it.
    pub(crate) fn is_linked(&self) -> bool {
        matches!(&self.0, Kind::Rows(write) if !write.linked.is_empty())
    }

    /// Whether it may take from a parent what its children refer to.
    pub(crate) fn searches_for_children(&self) -> bool {
        self.is_linked() && matches!(&self.0, Kind::Rows(it) if !it.target.children.is_empty())
    }

    /// Whether it calls `set_config`, or for an advisory lock. Such a statement must be run only once.
    pub fn changes_session(&self) -> bool {
        matches!(&self.0, Kind::Rows(write) if write.changes_session)
    }

    /// The tables that it locks before it begins. Those of its foreign keys are locked when they are reached.
    pub fn table_locks(&self) -> Vec<(TableId, TableMode)> {
        match &self.0 {
            Kind::Truncate(tables) => tables.iter().map(|it| (*it, TableMode::Exclusive)).collect(),
            Kind::Rows(write) => {
                let own = (write.target.table.id, TableMode::RowExclusive);
                [own].into_iter().chain(write.rows().table_locks()).collect()
            }
        }
    }

    /// Whether it finds rows by reading. No op can notice a row that it missed, so it has to read at
    /// an epoch that is [confirmed](tributary_epoch::Cluster::confirmed).
    pub fn searches(&self) -> bool {
        let Kind::Rows(write) = &self.0 else { return false };
        write.key.is_none() && write.rows().any(&|rel| matches!(rel, Rel::Table { .. }))
    }

    /// The table whose rows it updates or deletes, unless it names the one row by its key.
    pub(crate) fn searched_table(&self) -> Option<TableId> {
        let Kind::Rows(write) = &self.0 else { return None };
        let searches = write.key.is_none() && !matches!(write.action, Action::Insert { .. });
        searches.then_some(write.target.table.id)
    }

    /// Whether it has to lock rows even if it is alone: it says so, its answer has to be worked out
    /// before it commits, or it assigns what cannot be drawn twice.
    pub(crate) fn needs_locks(&self) -> bool {
        matches!(&self.0, Kind::Rows(it) if it.direct.is_none() && (it.locks || !it.answers_late()))
            || self.assigned().any(Expr::has_effect)
    }

    /// Whether it updates or deletes a row that it names by its key.
    pub(crate) fn names_its_row(&self) -> bool {
        matches!(&self.0, Kind::Rows(write) if write.key.is_some())
    }

    /// Whether it [searches](Self::searches) only if it cannot be answered early.
    pub(crate) fn may_skip_its_search(&self) -> bool {
        self.shows_only_a_count() && matches!(&self.0, Kind::Rows(it) if it.claimed.is_some())
    }

    /// Whether its answer tells nothing of the stored rows but whether it could write them.
    pub fn shows_only_a_count(&self) -> bool {
        let Kind::Rows(write) = &self.0 else { return false };
        let updates_quietly = matches!(write.action, Action::Update { .. })
            && write.returning.is_empty()
            && !write.is_volatile;
        (write.direct.is_some() || write.claimed.is_some())
            && !write.changes_session
            && (updates_quietly || self.only_inserts())
    }

    /// Its only table, if nothing would show that it had been evaluated before that was locked. An insert
    /// with claims has to be able to give up its keys alone, while it waits for a claimant.
    pub(crate) fn table_to_lock_late(&self) -> Option<TableId> {
        let Kind::Rows(write) = &self.0 else { return None };
        let is_plain = !write.has_effects && (!self.inserts() || write.target.claims.is_empty());
        (is_plain && self.shows_only_a_count()).then_some(write.target.table.id)
    }

    /// Whether it reads any stored rows but those that it updates or deletes.
    pub(crate) fn reads_unlocked_rows(&self) -> bool {
        matches!(&self.0, Kind::Rows(write) if reads_unlocked_rows(write.rows(), !self.inserts()))
    }

    pub(crate) fn inserts(&self) -> bool {
        matches!(&self.0, Kind::Rows(write) if matches!(write.action, Action::Insert { .. }))
    }

    /// Whether it inserts each of its rows, or else fails.
    pub(crate) fn only_inserts(&self) -> bool {
        self.inserts() && matches!(&self.0, Kind::Rows(it) if it.on_conflict().is_none())
    }

    /// What it may assign to a row that exists.
    fn assigned(&self) -> impl Iterator<Item = &Expr> {
        let set = match &self.0 {
            Kind::Rows(it) if let Action::Update { set, .. } = &it.action => Some(set),
            Kind::Rows(it) => it.on_conflict().and_then(|it| Some(&it.update.as_ref()?.set)),
            Kind::Truncate(_) => None,
        };
        set.into_iter().flatten().map(|(_, expr)| expr)
    }

    /// Whether it assigns something that has to be drawn after the row's last write.
    pub(crate) fn assigns_draws(&self) -> bool {
        self.assigned().any(Expr::is_volatile)
    }

    /// Whether it calls anything whose answer may differ each time.
    pub(crate) fn is_volatile(&self) -> bool {
        matches!(&self.0, Kind::Rows(it) if it.is_volatile)
    }

    /// Whether it is one op that assigns to one row, and that would be the same if it were made later.
    pub(crate) fn commutes(&self) -> bool {
        self.assigned().next().is_some()
            && matches!(&self.0, Kind::Rows(it) if it.direct.is_some() && !it.is_volatile)
    }

    /// Its answer, from the replies to the ops that write the rows that it counts.
    pub(crate) fn answer<'r>(
        &self,
        replies: impl IntoIterator<Item = &'r Reply>,
        params: &[Value],
    ) -> SqlResult<Affected> {
        let mut affected = Affected::default();
        let Kind::Rows(write) = &self.0 else { return Ok(affected) };
        for reply in replies {
            affected.count += reply.count;
            for row in &reply.rows {
                let values = write.returning.iter().map(|expr| expr.eval(row, &Scope::new(params)));
                affected.rows.push(meter::total(|| values.collect::<SqlResult<_>>())?);
            }
        }
        Ok(affected)
    }
}

impl RowWrite {
    fn new(mutation: Mutation, catalog: &Catalog) -> SqlResult<Self> {
        let target = Arc::new(Target::new(mutation.table, catalog)?);
        let filter = match &mutation.action {
            Action::Update { target, .. } | Action::Delete { target } => plain_filter(target),
            Action::Insert { .. } => None,
        };
        let key = filter.as_ref().and_then(|it| keyed::fixed_values(&target.table.key, it));
        let changes_session = mutation.calls(|it| it == AmbientCall::SetConfig || it.is_advisory());
        let is_volatile = mutation.calls(AmbientCall::is_volatile);
        let has_effects = mutation.calls(AmbientCall::has_effect);
        let locks = mutation.locks || mutation.calls(AmbientCall::is_advisory);
        let returning = mutation.returning.into_iter().map(|(_, expr)| expr).collect();
        let action = mutation.action;
        let linked = target.tables_linked(&action, catalog);
        let (direct, is_partial) = (None, false);
        let mut write = RowWrite {
            target,
            action,
            returning,
            filter,
            key,
            claimed: None,
            direct,
            locks,
            changes_session,
            is_volatile,
            has_effects,
            linked,
            is_partial,
        };
        (write.direct, write.claimed) = (write.analyse(), write.claimed(catalog));
        Ok(write)
    }

    /// Stands for the statement that PostgreSQL runs for a foreign key's action. It is given its rows.
    fn of_action(target: Arc<Target>) -> Self {
        let (table, width) = (target.table.id, target.table.columns.len());
        Self {
            target,
            action: Action::Delete { target: Rel::Table { table, width } },
            returning: Vec::new(),
            filter: None,
            key: None,
            claimed: None,
            direct: None,
            locks: false,
            changes_session: false,
            is_volatile: false,
            has_effects: false,
            linked: [table].into(),
            is_partial: false,
        }
    }

    /// Nothing can be refused once the write has committed, so the answer must also be little
    /// larger than the rows: no column is shown more than twice, and all else is small.
    fn answers_late(&self) -> bool {
        let mut shown = Vec::new();
        let mut is_small = |expr: &Expr| {
            shown.extend(expr.columns());
            expr.weight() <= 256 && !expr.contains(&|node| matches!(node, Expr::Param(_)))
        };
        let is_safe = |expr: &Expr| expr.is_total() && expr.is_deterministic() && is_small(expr);
        let are_safe = self.returning.iter().all(is_safe);
        shown.sort_unstable();
        let added: usize = self.returning.iter().map(most_added).sum();
        are_safe
            && added <= MOST_ADDED_BYTES
            && shown.chunk_by(|a, b| a == b).all(|copies| copies.len() <= 2)
    }

    /// What it inserts, or finds to change.
    fn rows(&self) -> &Rel {
        let (Action::Insert { rows, .. }
        | Action::Update { target: rows, .. }
        | Action::Delete { target: rows }) = &self.action;
        rows
    }

    fn on_conflict(&self) -> Option<&OnConflict> {
        let Action::Insert { on_conflict, .. } = &self.action else { return None };
        on_conflict.as_ref()
    }

    /// The key of the only row that it can affect, if there is one and it has no null.
    fn named_key(&self, params: &[Value], statement: &Statement) -> SqlResult<Option<Row>> {
        let Some(key) = &self.key else { return Ok(None) };
        let key = statement.eval_all(key, &[], &Scope::new(params))?;
        Ok(Some(key).filter(|key| !key.iter().any(Value::is_null)))
    }
}

/// Fails if a new row or claim has too long a key. The shards do not check this, so one that an earlier
/// release stored can still be changed, deleted and restored.
pub(crate) fn check_key(table: &Table, row: &[Value]) -> SqlResult<()> {
    // Escapes can make a key twice its weight.
    let weight: usize = table.key.iter().map(|column| row[*column].weight()).sum();
    if weight < MAX_KEY_BYTES / 4 || encoded_key(table, row).len() <= MAX_KEY_BYTES {
        return Ok(());
    }
    let (name, most) = (&table.key_name, MAX_KEY_BYTES >> 10);
    let message = format!("index row size exceeds the maximum of {most} KiB for index \"{name}\"");
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

/// About how much larger the value of a total expression can be than the columns that it reads.
fn most_added(expr: &Expr) -> usize {
    if matches!(expr, Expr::Column(_)) {
        return 0;
    }
    let mut bytes = size_of::<Value>() + expr.weight();
    expr.visit(&mut |node| {
        if let Expr::Cast { to, modifier, .. } = node
            && to.element().unwrap_or(*to) == Type::Bpchar
        {
            bytes += usize::try_from(*modifier).unwrap_or(0);
        }
    });
    bytes
}

/// The filter of a `rel` that is no more than a filtered table.
fn plain_filter(rel: &Rel) -> Option<Expr> {
    match rel {
        Rel::Table { .. } => Some(Expr::TRUE),
        Rel::Filter { input, condition } if !condition.is_volatile() && is_portable(condition) => {
            Some(Expr::all([plain_filter(input)?, condition.clone()]))
        }
        _ => None,
    }
}

/// The tables to empty for `TRUNCATE`: these, and those of their claims.
fn with_claims(tables: &[TableId], catalog: &Catalog) -> SqlResult<Vec<Arc<Table>>> {
    let targets = tables.iter().map(|table| Target::new(*table, catalog));
    let targets = targets.collect::<SqlResult<Vec<_>>>()?.into_iter();
    Ok(targets.flat_map(|target| [target.table].into_iter().chain(target.claims)).collect())
}

pub(crate) fn delete_all(table: &Table) -> Op {
    Op::new(table, Verb::Delete { key: Row::new(), filter: None })
}
