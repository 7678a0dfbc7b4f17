//! Runs a mutation against one state of the tables, giving its answer there and ops that repeat it.
//!
//! An op says as little as it can about the row that it met. `n = n + 1` goes to the shard as that
//! expression, under the statement's own filter, so it commutes with other writers. A column is
//! *pinned* to the value that was read only if something else was worked out from it: a claim, a
//! new key, a joined row, or a `RETURNING` that the client is given before the commit.
//!
//! Invariant: in any state in which the ops succeed, every row has exactly its claims. Of the rows that an
//! accepted loss has left with one value, one has the claim.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tributary_schema::{Action, Arbiter, OnConflict, Rel, Table, TableId, Upsert};
use tributary_shard::{Expect, OnDuplicate, Op, ReadError, Verb, check_constraints, duplicate};
use tributary_value::{
    AmbientCall, Expr, Function, Row, Scope, SqlError, SqlResult, SqlState, Value, key, meter, row,
};

use super::direct::{on_duplicate, resolve_reached, resolve_set};
use super::enforce::{Changes, Enforcer, Views};
use super::link::rows_having;
use super::{
    Affected, Kind, PreparedWrite, RowWrite, Size, Target, check_key, delete_all, with_claims,
};
use crate::engine::serialization_failure;
use crate::exec::{Statement, fetch};
use crate::locks::{Cause, RowLocks};
use crate::scalar::{conjoin, is_exactly, is_value, may_change, pick, row_size};
use crate::tables::{Edit, Overlaid, encoded_key, guard};

/// Keys are fetched this many at a time, so that a large statement pauses in between.
const FETCH_ROWS: usize = 2048;
/// A statement that changes more rows than this would seldom find them all unchanged at once.
const FEW_ROWS: usize = 64;
/// About a tenth of a millisecond, which every replica would spend again with its shard held up.
const COSTLY_STEPS: u64 = 1 << 17;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Assurance {
    /// The ops fail unless [`Draft::affected`] and [`Draft::edits`] are what they do.
    Guarded,
    /// They also fail unless each row that they write is still as it was read, in every column.
    Exact,
    /// The ops go out at once, and the answer is in their replies. So one of many rows that no
    /// longer passes the filter is just left out.
    FromReplies,
}

#[derive(Default)]
pub(crate) struct Draft {
    pub ops: Vec<Op>,
    /// The positions of the ops that write the rows that the statement counts.
    pub counted: Vec<usize>,
    pub edits: Vec<Edit>,
    pub affected: Affected,
    /// The rows that PostgreSQL would have locked.
    pub locks: RowLocks,
    /// What foreign keys have yet to see.
    pub changes: Changes,
    /// The anchors of the parents whose children it searched for. Each needs an op that says when.
    pub searched_parents: Vec<(Arc<Table>, Row)>,
    /// Whether only the shards will tell if its keys are taken, so that a duplicate there is its answer.
    pub is_unchecked: bool,
    /// Of the rows that it writes, and of those that it returns.
    bytes: usize,
    returned: usize,
}

impl Draft {
    /// A draft that changes nothing.
    pub fn of_guards(ops: Vec<Op>) -> Self {
        Self { ops, ..Self::default() }
    }

    /// Adds a row that is known to be new and valid, for a table that is held.
    pub fn add_row(&mut self, table: TableId, key: Vec<u8>, row: Row) -> SqlResult<()> {
        self.bytes += key.len() + row_size(&row);
        self.edits.push(Edit::Row { table, key, row: Some(row), provisional: false });
        Size::new(self.edits.len(), self.bytes).plus(Size::default()).map(drop)
    }

    /// Counts what its edits hold besides rows.
    pub fn keep(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Adds a later part of the same statement.
    pub fn append(&mut self, other: Draft) {
        self.counted.extend(other.counted.iter().map(|at| at + self.ops.len()));
        self.ops.extend(other.ops);
        self.edits.extend(other.edits);
        self.locks.append(other.locks);
        self.affected.count += other.affected.count;
        self.affected.rows.extend(other.affected.rows);
        self.bytes += other.bytes;
        self.returned += other.returned;
    }

    pub fn size(&self) -> Size {
        let sent = Size::of(&self.ops).bytes + Size::of(&self.locks.guards).bytes;
        Size::new(self.ops.len(), self.bytes.max(sent).max(self.returned))
    }
}

impl PreparedWrite {
    pub(crate) async fn draft(
        &self,
        params: &[Value],
        statement: &Statement<'_>,
        views: Views<'_>,
        assurance: Assurance,
    ) -> SqlResult<Draft> {
        let write = match &self.0 {
            Kind::Rows(write) => write,
            Kind::Truncate(tables) => {
                let tables = with_claims(tables, statement.catalog)?;
                let (ops, edits) =
                    tables.iter().map(|t| (delete_all(t), Edit::Clear(t.id))).unzip();
                return Ok(Draft { ops, edits, ..Draft::default() });
            }
        };
        let mut writer = Writer::new(write, params, statement, views.witnessed, assurance);
        match &write.action {
            Action::Insert { rows, on_conflict } => {
                let (source, rows) = (rows, writer.read(rows).await?);
                check_recall(source, &write.returning, rows.len())?;
                writer.insert(rows, on_conflict.as_ref()).await?;
            }
            Action::Update { target, set } => writer.change_all(target, Some(set)).await?,
            Action::Delete { target } => writer.change_all(target, None).await?,
        }
        writer.pace().await?;
        if write.linked.is_empty() {
            return Ok(writer.draft);
        }
        let enforcer = Enforcer::new(statement, views, assurance);
        Box::pin(enforcer.follow(write.target.clone(), writer.draft, write.is_partial)).await
    }
}

/// Over the old row alone. `None` deletes it.
pub(super) type Assignments = Option<Vec<(usize, Expr)>>;

/// Drafts the action of a foreign key on `rows`, which were found by their values of `columns`.
pub(super) async fn act_on(
    target: &Arc<Target>,
    (rows, columns): (Vec<(Row, Assignments)>, &[usize]),
    statement: &Statement<'_>,
    tables: &Overlaid<'_>,
    assurance: Assurance,
) -> SqlResult<Draft> {
    let write = RowWrite::of_action(target.clone());
    let (mut writer, mut arrivals) =
        (Writer::new(&write, &[], statement, tables, assurance), Vec::new());
    for (old, set) in rows {
        let set = set.map(|set| resolve_set(&set, &[], statement)).transpose()?;
        let filter = Some(Expr::all(equalities(&old, columns.iter().copied())));
        writer.change(RowChange { old, filter, set, optional: false }, &mut arrivals)?;
        writer.pace().await?;
    }
    writer.waiting = 0;
    writer.admit(arrivals).await?;
    Ok(Draft { affected: Affected::default(), counted: Vec::new(), ..writer.draft })
}

struct Writer<'a> {
    write: &'a RowWrite,
    params: &'a [Value],
    statement: &'a Statement<'a>,
    tables: &'a Overlaid<'a>,
    assurance: Assurance,
    /// The rows that it has fetched or written, by encoded key.
    known: BTreeMap<(TableId, Vec<u8>), Option<Row>>,
    /// The values that it has given up and that other rows may have too, by claims table and encoding.
    vacated: BTreeMap<TableId, BTreeMap<Vec<u8>, Row>>,
    draft: Draft,
    /// The bytes of the rows that are moving to other keys, and are not yet in the draft.
    waiting: usize,
    /// Of the draft's ops at the last pause. Each may repeat an expression of the statement.
    sent: Size,
}

/// An update or a delete of one row.
struct RowChange {
    old: Row,
    /// What made the statement choose the row, or `None` if it takes the whole row to tell.
    filter: Option<Expr>,
    set: Assignments,
    /// Whether the statement may go on without the row, if that no longer passes `filter`.
    optional: bool,
}

/// A row to be inserted under a key that must be free.
struct Arrival<'a> {
    table: &'a Arc<Table>,
    row: Row,
}

fn pins(
    table: &Table,
    row: &[Value],
    columns: impl IntoIterator<Item = usize>,
) -> impl Iterator<Item = Expr> {
    columns.into_iter().map(|column| is_exactly(table, column, &row[column]))
}

/// For values that only name a row or a claim, however they are spelled.
fn equalities(
    row: &[Value],
    columns: impl IntoIterator<Item = usize>,
) -> impl Iterator<Item = Expr> {
    columns.into_iter().map(|column| is_value(column, &row[column]))
}

/// `expr` over the first `width` columns of `row`, with the others as constants.
fn narrowed(expr: Expr, width: usize, row: &[Value]) -> Expr {
    let column = |at| if at < width { Expr::Column(at) } else { Expr::Const(row[at].clone()) };
    expr.replace_columns(column).fold()
}

impl<'a> Writer<'a> {
    fn new(
        write: &'a RowWrite,
        params: &'a [Value],
        statement: &'a Statement<'a>,
        tables: &'a Overlaid<'a>,
        assurance: Assurance,
    ) -> Self {
        let (known, vacated, draft, waiting, sent) = Default::default();
        Self { write, params, statement, tables, assurance, known, vacated, draft, waiting, sent }
    }

    fn table(&self) -> &'a Arc<Table> {
        &self.write.target.table
    }

    fn is_guarded(&self) -> bool {
        self.assurance != Assurance::FromReplies
    }

    /// Whether foreign keys will act on its edits, which must then be just what its ops do.
    fn is_linked(&self) -> bool {
        !self.write.linked.is_empty()
    }

    /// Between rows.
    async fn pace(&mut self) -> SqlResult<()> {
        self.sent = self.sent.plus(Size::of(&self.draft.ops[self.sent.ops..]))?;
        Size::default().plus(Size::new(0, self.draft.bytes + self.waiting))?;
        self.statement.pace(4).await
    }

    async fn read(&mut self, rel: &Rel) -> SqlResult<Vec<Row>> {
        let rows = self.statement.query(rel, self.params, self.tables).await?;
        Size::check(rows.len())?;
        let guards = self.tables.take_guards();
        // A plain filter goes to the shard with each op, so it needs no guard of its own.
        if self.write.filter.is_none() {
            self.draft.ops.extend(guards);
        } else if !guards.is_empty() {
            self.fix_passed_over(&rows, &guards);
        }
        Ok(rows)
    }

    /// A provisional row that is not among `rows` has no op to check that it still would not be. It is
    /// made exact, since a guard with the filter would be needed again for each search.
    fn fix_passed_over(&mut self, rows: &[Row], guards: &[Op]) {
        let mut seen: BTreeSet<_> = rows.iter().map(|row| encoded_key(self.table(), row)).collect();
        for (guard, key, row) in guards.iter().filter_map(|guard| self.tables.exact(guard)) {
            if seen.insert(key.clone()) {
                let table = guard.table;
                self.draft.ops.push(guard);
                self.draft.edits.push(Edit::Row { table, key, row: Some(row), provisional: false });
            }
        }
    }

    /// Learns which of the arrivals' keys are taken.
    async fn prefetch(&mut self, arrivals: &[Arrival<'a>]) -> SqlResult<()> {
        let mut wanted = BTreeMap::<TableId, (&Arc<Table>, Vec<Vec<u8>>)>::new();
        for Arrival { table, row } in arrivals {
            let key = (table.id, encoded_key(table, row));
            if !self.known.contains_key(&key) {
                wanted.entry(table.id).or_insert((table, Vec::new())).1.push(key.1);
            }
        }
        for (table, keys) in wanted.into_values() {
            for keys in keys.chunks(FETCH_ROWS) {
                let rows = fetch(self.tables, table, keys).await?;
                self.known.extend(keys.iter().map(|key| (table.id, key.clone())).zip(rows));
                self.statement.pace(keys.len()).await?;
            }
        }
        // What becomes of those rows is guarded where it is decided.
        self.tables.take_guards();
        Ok(())
    }

    /// The rows may have taken so long to compute that their epoch is forgotten. An insert that goes
    /// out at once can do without it, since each op fails if its key is taken.
    async fn prefetch_or_presume_free(&mut self, arrivals: &[Arrival<'a>]) -> SqlResult<()> {
        match self.prefetch(arrivals).await {
            Err(error)
                if error == ReadError::TooOld.into() && !self.is_guarded() && !self.is_linked() =>
            {
                for Arrival { table, row } in arrivals {
                    self.known.entry((table.id, encoded_key(table, row))).or_default();
                }
                self.draft.is_unchecked = true;
                Ok(())
            }
            fetched => fetched,
        }
    }

    /// The row that has the arrival's key, once that has been prefetched.
    fn occupant(&self, Arrival { table, row }: &Arrival) -> Option<&Row> {
        self.known.get(&(table.id, encoded_key(table, row)))?.as_ref()
    }

    fn edit(&mut self, table: &Table, key: Vec<u8>, row: Option<Row>, provisional: bool) {
        self.draft.bytes += key.len() + row.as_deref().map_or(0, row_size);
        self.known.insert((table.id, key.clone()), row.clone());
        if self.is_guarded() || self.is_linked() {
            self.draft.edits.push(Edit::Row { table: table.id, key, row, provisional });
        }
    }

    fn lock(&mut self, table: &Arc<Table>, row: &[Value], cause: Cause) {
        if self.is_guarded() {
            self.draft.locks.take(table, encoded_key(table, row), cause);
        }
    }

    /// Adds the op that writes a row that the statement counts.
    fn count(&mut self, mut op: Op, row: &Row) -> SqlResult<()> {
        let returning = &self.write.returning;
        op.returning = !self.is_guarded() && !returning.is_empty();
        self.draft.counted.push(self.draft.ops.len());
        self.draft.ops.push(op);
        self.draft.affected.count += 1;
        if self.is_guarded() && !returning.is_empty() {
            let values = self.statement.eval_all(returning, row, &Scope::new(self.params))?;
            self.draft.returned += row_size(&values);
            Size::default().plus(Size::new(0, self.draft.returned))?;
            self.draft.affected.rows.push(values);
        }
        Ok(())
    }

    /// The columns that the client will have been shown before the commit.
    fn shown_columns(&self) -> BTreeSet<usize> {
        let shown = self.write.returning.iter().filter(|_| self.is_guarded());
        shown.flat_map(Expr::columns).filter(|column| may_change(self.table(), *column)).collect()
    }

    /// Notes `row` as the expected result of the last op, which the shard computes for itself.
    fn expect_result(&mut self, row: Row) {
        let table = self.table();
        if let Some(shown) = conjoin(pins(table, &row, self.shown_columns())) {
            self.draft.ops.push(guard(table, pick(&row, &table.key), Some(shown), 1));
        }
        self.edit(table, encoded_key(table, &row), Some(row), true);
    }

    /// `row`, and then its claims.
    fn with_claims(&self, row: &Row) -> Vec<Arrival<'a>> {
        let target = &self.write.target;
        let claim = |(unique, table)| Some(Arrival { table, row: target.claim(unique, row)? });
        let own = Arrival { table: self.table(), row: row.clone() };
        [own].into_iter().chain(target.uniques().filter_map(claim)).collect()
    }

    async fn admit(&mut self, arrivals: Vec<Arrival<'a>>) -> SqlResult<()> {
        if !self.vacated.is_empty() {
            Box::pin(self.pass_claims_on()).await?;
        }
        self.prefetch(&arrivals).await?;
        for arrival in arrivals {
            let (taken, Arrival { table, row }) = (self.occupant(&arrival).is_some(), arrival);
            check_constraints(table, &row)?;
            match check_key(table, &row) {
                Err(_) if self.has_released(table, &row) => {}
                checked => checked?,
            }
            if taken {
                return Err(duplicate(self.statement.catalog, table, &row));
            }
            let op =
                Op::new(table, Verb::Insert { row: row.clone(), on_duplicate: OnDuplicate::Fail });
            match table.id == self.table().id {
                true => self.count(op, &row)?,
                false => self.draft.ops.push(op),
            }
            if table.id == self.table().id && self.write.target.has_parents() {
                self.draft.changes.children.push((row.clone(), None));
            }
            self.lock(table, &row, Cause::Inserted);
            self.edit(table, encoded_key(table, &row), Some(row), false);
            self.pace().await?;
        }
        Ok(())
    }

    async fn change_all(&mut self, target: &Rel, set: Option<&[(usize, Expr)]>) -> SqlResult<()> {
        let (table, rows) = (self.table(), self.read(target).await?);
        let filter = self.write.filter.as_ref().map(|f| self.statement.resolve(f, self.params));
        let filter = filter.transpose()?;
        if rows.is_empty() {
            let key = self.write.named_key(self.params, self.statement)?;
            let Some(key) = key else { return Ok(()) };
            return self.guard_unmatched(key, filter).await;
        }
        // Each op checks the filter again, unless that means repeating a long list for each row, or
        // costly work while the shard's other writes wait.
        let filter = filter.map(|filter| match rows.len() > 1 || filter.may_be_costly() {
            true => abridge(filter),
            false => (filter, BTreeSet::new()),
        });
        let is_whole = filter.as_ref().is_some_and(|(_, pinned)| pinned.is_empty());
        let optional = is_whole && rows.len() > FEW_ROWS && !self.is_guarded() && !self.is_linked();
        let width = table.columns.len();
        let (mut seen, mut arrivals) = (BTreeSet::new(), Vec::new());
        for mut row in rows.into_iter().filter(|row| seen.insert(encoded_key(table, row))) {
            let set = set.map(|set| resolve_set(set, self.params, self.statement)).transpose()?;
            let set = set.map(|set| self.over_own_columns(set, &row)).transpose()?;
            row.truncate(width);
            let filter = filter.as_ref().map(|(short, pinned)| {
                let pinned = pinned.iter().copied().filter(|column| may_change(table, *column));
                Expr::all(pins(table, &row, pinned).chain([short.clone()]))
            });
            self.change(RowChange { old: row, filter, set, optional }, &mut arrivals)?;
            Size::check(arrivals.len())?;
            self.pace().await?;
        }
        // Every key is given up before any is taken, so rows may trade places.
        self.waiting = 0;
        self.admit(arrivals).await
    }

    /// `set`, without the columns that joins and subqueries have added to `row`. A subquery's failure
    /// cannot be a constant, so then all is evaluated at once. Such a row is pinned as a whole anyway.
    fn over_own_columns(
        &self,
        set: Vec<(usize, Expr)>,
        row: &[Value],
    ) -> SqlResult<Vec<(usize, Expr)>> {
        let has_failure = row.iter().any(|value| matches!(value, Value::Failed(_)));
        let own = |expr| match has_failure {
            true => self.statement.eval(&expr, row, &Scope::default()).map(Expr::Const),
            false => Ok(narrowed(expr, self.table().columns.len(), row)),
        };
        set.into_iter().map(|(column, expr)| Ok((column, own(expr)?))).collect()
    }

    /// Guards that the row with this key, if there is one, still fails `filter`.
    async fn guard_unmatched(&mut self, key: Row, filter: Option<Expr>) -> SqlResult<()> {
        let table = self.table();
        let Some(costly) = filter.as_ref().filter(|filter| filter.may_be_costly()) else {
            self.draft.ops.push(guard(table, key, filter, 0));
            return Ok(());
        };
        let row = fetch(self.tables, table, &[key::encode(&key)]).await?.pop().flatten();
        self.tables.take_guards();
        self.draft.ops.push(match row {
            Some(row) => guard(table, key, conjoin(pins(table, &row, costly.columns())), 1),
            None => guard(table, key, None, 0),
        });
        Ok(())
    }

    /// Adds the ops of `change`, but for the inserts, which are left in `arrivals`.
    fn change(&mut self, change: RowChange, arrivals: &mut Vec<Arrival<'a>>) -> SqlResult<()> {
        let (table, target) = (self.table(), &self.write.target);
        let RowChange { old, filter, set, optional } = change;
        let started = meter::taken();
        let new = set.as_ref().map(|set| self.assign(&old, set)).transpose()?;
        let size = row_size(&old) + new.as_deref().map_or(0, row_size);
        // Sending both rows is then less work for the shard than evaluating it again.
        let was_costly = meter::taken() - started > COSTLY_STEPS + 16 * size as u64
            || set.as_deref().is_some_and(is_long);
        let (key, encoded) = (pick(&old, &table.key), encoded_key(table, &old));
        let moves = new.as_ref().is_some_and(|new| pick(new, &table.key) != key);
        let portable = !was_costly && set.iter().flatten().all(|(_, expr)| expr.is_deterministic());
        let filter = filter.filter(|_| !moves && portable && self.assurance != Assurance::Exact);
        self.lock(table, &old, Cause::Written);
        if self.is_linked() {
            let Changes { parents, children } = &mut self.draft.changes;
            parents.push((old.clone(), new.clone()));
            children.extend(new.clone().filter(|_| !moves).map(|new| (new, Some(old.clone()))));
        }

        let trade = |(unique, claims)| {
            let after = new.as_ref().and_then(|new| target.claim(unique, new));
            (claims, target.claim(unique, &old), after)
        };
        let traded: Vec<_> = target.uniques().map(trade).filter(|(_, a, b)| a != b).collect();
        let pinned = self.pinned_by(set.as_deref());
        let exact = !optional || !pinned.is_empty() || !traded.is_empty();
        let op = |verb| Op { expect: exact.then_some(Expect::Count(1)), ..Op::new(table, verb) };
        let filter = filter.map(|filter| conjoin(pins(table, &old, pinned).chain([filter])));
        match (filter, set, new.clone()) {
            (Some(filter), Some(set), Some(new)) => {
                self.count(op(Verb::Update { key, filter, set }), &new)?;
                self.expect_result(new);
            }
            (Some(filter), ..) => {
                self.count(op(Verb::Delete { key, filter }), &old)?;
                self.edit(table, encoded, None, false);
            }
            (None, _, Some(row)) if moves => {
                self.draft.ops.push(op(Verb::Vacate { key, old: old.clone() }));
                self.edit(table, encoded, None, false);
                self.waiting += row_size(&row);
                arrivals.push(Arrival { table, row });
            }
            (None, _, new) => {
                let swap = op(Verb::Swap { key, old: Some(old.clone()), new: new.clone() });
                self.count(swap, new.as_ref().unwrap_or(&old))?;
                self.edit(table, encoded, new, false);
            }
        }
        for (claims, before, after) in traded {
            before.into_iter().for_each(|claim| self.release(claims, claim));
            arrivals.extend(after.map(|row| Arrival { table: claims, row }));
        }
        Ok(())
    }

    fn assign(&self, old: &Row, set: &[(usize, Expr)]) -> SqlResult<Row> {
        let (mut new, mut weight) = (old.clone(), 0);
        for (column, expr) in set {
            new[*column] = self.statement.eval(expr, old, &Scope::default())?;
            weight += new[*column].weight();
            row::check_length(weight)?;
        }
        check_constraints(self.table(), &new)?;
        Ok(new)
    }

    /// The columns of the old row that decide its new key, claims and references, or what a delete returns.
    fn pinned_by(&self, set: Option<&[(usize, Expr)]>) -> BTreeSet<usize> {
        let (table, target) = (self.table(), &self.write.target);
        let is_set = |column: &usize| set.is_none_or(|set| set.iter().any(|(c, _)| c == column));
        let is_touched = |columns: &&Vec<usize>| columns.iter().any(is_set);
        let touched = table.uniques.iter().map(|unique| &unique.columns).filter(is_touched);
        let mut pinned: BTreeSet<usize> = touched.flatten().copied().collect();
        pinned.extend(target.children.iter().map(|it| &it.referenced).filter(is_touched).flatten());
        match set {
            Some(set) => {
                // A row that moves is swapped, and so is pinned as a whole.
                let columns = target.parents.iter().map(|link| &link.columns);
                pinned.extend(columns.filter(is_touched).flatten());
                let keyed = set.iter().filter(|(column, _)| target.is_keyed_by(*column));
                pinned.extend(keyed.flat_map(|(_, expr)| expr.columns()));
            }
            None => pinned.extend(self.shown_columns()),
        }
        pinned.retain(|column| may_change(table, *column));
        pinned
    }

    /// Gives up a claim. While a constraint is being built, the row may not have had it yet.
    fn release(&mut self, claims: &Table, claim: Row) {
        let key = pick(&claim, &claims.key);
        let filter = conjoin(equalities(&claim, key.len()..claim.len()));
        if self.statement.catalog.may_have_duplicates(self.table().id, claims.id) {
            self.vacated.entry(claims.id).or_default().insert(key::encode(&key), key.clone());
        }
        self.edit(claims, key::encode(&key), None, false);
        self.draft.ops.push(Op::new(claims, Verb::Delete { key, filter }));
    }

    /// Whether this statement has given up a claim to the same values, as when their row moves.
    fn has_released(&self, claims: &Table, claim: &Row) -> bool {
        let values = pick(claim, &claims.key);
        let mut ops = self.draft.ops.iter().filter(|op| op.table == claims.id);
        ops.any(|op| matches!(&op.verb, Verb::Delete { key, .. } if *key == values))
    }

    /// Keeps each vacated value taken if another row has it. No row can come to have it meanwhile, so one
    /// search is enough. The heir is pinned, and its claim is written unless a third row has that.
    async fn pass_claims_on(&mut self) -> SqlResult<()> {
        let (table, target) = (self.table(), &self.write.target);
        for (unique, claims) in target.uniques() {
            let Some(mut values) = self.vacated.remove(&claims.id) else { continue };
            let columns = Vec::from_iter(unique.columns.iter().copied().map(Expr::Column));
            let search = rows_having(table, &columns, &Vec::from_iter(values.values()));
            let rows = self.statement.query(&search, &[], self.tables).await?;
            self.tables.take_guards();
            for row in rows {
                let now = self.known.get(&(table.id, encoded_key(table, &row)));
                let Some(row) = now.cloned().unwrap_or(Some(row)) else { continue };
                let Some(claim) = target.claim(unique, &row) else { continue };
                let key = encoded_key(claims, &claim);
                if values.remove(&key).is_some() {
                    let same = conjoin(equalities(&row, unique.columns.iter().copied()));
                    self.draft.ops.push(guard(table, pick(&row, &table.key), same, 1));
                    let insert =
                        Verb::Insert { row: claim.clone(), on_duplicate: OnDuplicate::Nothing };
                    self.draft.ops.push(Op::new(claims, insert));
                    self.edit(claims, key, Some(claim), false);
                }
                self.pace().await?;
            }
        }
        Ok(())
    }

    async fn insert(&mut self, rows: Vec<Row>, on_conflict: Option<&OnConflict>) -> SqlResult<()> {
        let mut arrivals = Vec::new();
        for row in &rows {
            arrivals.extend(self.with_claims(row));
            Size::check(arrivals.len())?;
        }
        let Some(on_conflict) = on_conflict else {
            self.prefetch_or_presume_free(&arrivals).await?;
            return self.admit(arrivals).await;
        };
        self.prefetch(&arrivals).await?;
        let table = self.table();
        let in_place =
            self.assurance != Assurance::Exact && self.write.target.settles_in_place(on_conflict);
        let mut written = BTreeSet::new();
        for row in rows {
            check_constraints(table, &row)?;
            let existing = self.conflicting_row(&row, on_conflict.arbiter).await?;
            let rewrites = existing
                .as_ref()
                .is_some_and(|(old, _)| written.contains(&encoded_key(table, old)));
            if rewrites && on_conflict.update.is_some() {
                return Err(affected_twice());
            }
            let new = match existing {
                _ if in_place => {
                    self.upsert_in_place(row, existing.map(|(old, _)| old), on_conflict)?
                }
                Some((old, found)) => {
                    self.upsert(row, old, found, on_conflict.update.as_ref()).await?
                }
                None => self.admit(self.with_claims(&row)).await.map(|()| Some(row))?,
            };
            written.extend(new.map(|new| encoded_key(table, &new)));
            self.pace().await?;
        }
        Ok(())
    }

    /// The row that `arbiter` says is in the way of `row`, and a guard that it still is.
    async fn conflicting_row(
        &mut self,
        row: &Row,
        arbiter: Arbiter,
    ) -> SqlResult<Option<(Row, Op)>> {
        let table = self.table();
        let catalog = self.statement.catalog;
        let arbitrates = |arrival: &Arrival| match arbiter {
            // No row is silently left out for a constraint that may yet be undone.
            Arbiter::Any => (table.uniques.iter())
                .all(|it| it.claims != arrival.table.id || catalog.is_validated(table.id, it)),
            Arbiter::PrimaryKey => arrival.table.id == table.id,
            Arbiter::Unique(at) => arrival.table.id == table.uniques[at].claims,
        };
        let mut arrivals = self.with_claims(row).into_iter().filter(arbitrates);
        let found =
            arrivals.find_map(|arrival| Some((arrival.table, self.occupant(&arrival)?.clone())));
        let Some((holder, occupant)) = found else { return Ok(None) };
        let key = pick(&occupant, &holder.key);
        if holder.id == table.id {
            return Ok(Some((occupant, guard(table, key, None, 1))));
        }
        let mut claimant = Arrival { table, row: row.clone() };
        for (column, value) in table.key.iter().zip(&occupant[key.len()..]) {
            claimant.row[*column] = value.clone();
        }
        self.prefetch(std::slice::from_ref(&claimant)).await?;
        // Another writer may have given the value to a row that this transaction has deleted.
        let old = self.occupant(&claimant).ok_or_else(serialization_failure)?;
        let same = conjoin(equalities(&occupant, key.len()..occupant.len()));
        Ok(Some((old.clone(), guard(holder, key, same, 1))))
    }

    /// Leaves the conflict to the shard, which may find one where there was none here. Returns the
    /// row if it is written.
    fn upsert_in_place(
        &mut self,
        row: Row,
        old: Option<Row>,
        on_conflict: &OnConflict,
    ) -> SqlResult<Option<Row>> {
        let on_duplicate = on_duplicate(Some(on_conflict), self.params, self.statement)?;
        let new = match (&old, &on_duplicate) {
            (None, _) => check_key(self.table(), &row).map(|()| Some(row.clone()))?,
            (Some(old), OnDuplicate::Update(upsert)) => {
                let RowChange { filter, set, .. } = upserted(old, &row, Upsert::clone(upsert));
                let applies = filter.map_or(Ok(true), |f| f.holds(old, &Scope::default()))?;
                set.filter(|_| applies).map(|set| self.assign(old, &set)).transpose()?
            }
            (Some(_), _) => None,
        };
        if old.is_none() {
            self.lock(self.table(), &row, Cause::Inserted);
        } else if on_conflict.update.is_some() {
            self.lock(self.table(), &row, Cause::Written);
        }
        let expect = self.is_guarded().then_some(Expect::Count(new.is_some().into()));
        let op = Op { expect, ..Op::new(self.table(), Verb::Insert { row, on_duplicate }) };
        match &new {
            Some(new) => {
                self.count(op, new)?;
                self.expect_result(new.clone());
            }
            None => self.draft.ops.push(Op { expect: Some(Expect::Count(0)), ..op }),
        }
        Ok(new)
    }

    /// Settles the conflict of `row` with `old`, which `found` guards. Returns `old` as updated.
    async fn upsert(
        &mut self,
        row: Row,
        old: Row,
        found: Op,
        upsert: Option<&Upsert>,
    ) -> SqlResult<Option<Row>> {
        let table = self.table();
        self.draft.ops.push(found);
        let Some(Upsert { set, condition }) = upsert else { return Ok(None) };
        let condition = condition.as_ref().unwrap_or(&Expr::TRUE);
        let condition = resolve_reached(condition, self.params, self.statement)?;
        let condition = narrowed(condition, old.len(), &[&old[..], &row].concat());
        let applies =
            self.statement.eval(&condition, &old, &Scope::default())? == Value::Bool(true);
        let set = resolve_set(if applies { set } else { &[] }, self.params, self.statement)?;
        let mut change = upserted(&old, &row, Upsert { set, condition: None });
        change.filter = Some(condition).filter(Expr::is_deterministic);
        if !applies {
            self.lock(table, &old, Cause::Written);
            let key = pick(&old, &table.key);
            let read = Op::new(table, Verb::Read { key: key.clone(), filter: None });
            self.draft.ops.push(Op { expect: Some(Expect::Locking), ..read });
            self.draft.ops.extend(change.filter.map(|filter| guard(table, key, Some(filter), 0)));
            return Ok(None);
        }
        let mut arrivals = Vec::new();
        self.change(change, &mut arrivals)?;
        self.waiting = 0;

        let moved = arrivals.iter().find(|arrival| arrival.table.id == table.id);
        let new = moved.map_or(old, |arrival| arrival.row.clone());
        self.admit(arrivals).await?;
        Ok(Some(new))
    }
}

/// What a resolved `upsert` does to `old`, when `excluded` conflicts with it.
fn upserted(old: &Row, excluded: &Row, upsert: Upsert) -> RowChange {
    let both = [&old[..], excluded].concat();
    let over_old = |expr| narrowed(expr, old.len(), &both);
    let set = upsert.set.into_iter().map(|(column, expr)| (column, over_old(expr))).collect();
    RowChange {
        old: old.clone(),
        filter: upsert.condition.map(over_old),
        set: Some(set),
        optional: false,
    }
}

/// Whether assignments have far more terms than columns, as the `CASE` of an ORM's bulk update does.
fn is_long(set: &[(usize, Expr)]) -> bool {
    /// Far more than anyone writes by hand.
    const MANY_TERMS: usize = 256;
    let mut terms = 0;
    set.iter().for_each(|(_, expr)| expr.visit(&mut |_| terms += 1));
    terms > MANY_TERMS + 8 * set.len()
}

/// The short and cheap terms of `filter`, and the columns that the others read.
fn abridge(filter: Expr) -> (Expr, BTreeSet<usize>) {
    /// In bytes. A longer term, such as a list, would be repeated in the op for each row.
    const LONG: usize = 256;
    let weight = |term: &Expr| {
        let mut bytes = 0;
        term.visit(&mut |node| bytes += 16 + node.as_const().map_or(0, Value::heap_size));
        bytes
    };
    let (short, long): (Vec<_>, Vec<_>) = filter
        .into_conjuncts()
        .into_iter()
        .partition(|term| weight(term) < LONG && !term.may_be_costly());
    (Expr::all(short), long.iter().flat_map(Expr::columns).collect())
}

/// All rows are made before any is inserted, so `RETURNING` would recall only the last one's number.
fn check_recall(source: &Rel, returning: &[Expr], rows: usize) -> SqlResult<()> {
    use AmbientCall::{CurrVal, LastVal, NextVal};
    let is_drawn = |node: &Expr| match node {
        Expr::Call(Function::Ambient(LastVal), _) => source.calls(|call| call == NextVal),
        Expr::Call(Function::Ambient(CurrVal), sequence) => {
            let next = Expr::Call(Function::Ambient(NextVal), sequence.clone());
            let draws = |expr: &Expr| expr.contains(&|node| *node == next);
            source.any(&|rel| rel.expressions().into_iter().any(draws))
        }
        _ => false,
    };
    if rows > 1 && returning.iter().any(|expr| expr.contains(&is_drawn)) {
        let error =
            SqlError::unsupported("currval or lastval in the RETURNING of several new rows");
        return Err(error.with_hint("Return the column."));
    }
    Ok(())
}

fn affected_twice() -> SqlError {
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    SqlError::new(SqlState::CARDINALITY_VIOLATION, message).with_hint(
        "Ensure that no rows proposed for insertion within the same command have duplicate \
         constrained values.",
    )
}
