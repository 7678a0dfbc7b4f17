//! `UPDATE` and `DELETE`, and the actions of foreign keys.
//!
//! Invariant: in a transaction, each row is locked, and then changed as it is by then.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use tributary_schema::{Rel, Strength, Table};
use tributary_shard::{Expect, LockMark, Mode, Op, Verb, check_constraints};
use tributary_value::{Expr, Row, Scope, SqlResult, Value, key, meter, row};

use super::direct::resolve_set;
use super::draft::{Assurance, Draft};
use super::enforce::{Changes, Views};
use super::writer::{Arrival, Writer, equalities};
use super::{Affected, MAX_OPS, RowWrite, Size, Target};
use crate::bisect::bisected;
use crate::exec::{Statement, fetch};
use crate::locks::{Changed, Grip, Leash, Locking, REMOVAL, REWRITE, reads_unlocked_rows};
use crate::reach::reach_of;
use crate::scalar::{conjoin, is_exactly, may_change, pick, row_size};
use crate::tables::{Overlaid, encoded_key, guard};

/// A statement that changes more rows than this would seldom find them all unchanged at once.
const FEW_ROWS: usize = 64;
/// About a tenth of a millisecond, which every replica would spend again with its shard held up.
const COSTLY_STEPS: u64 = 1 << 17;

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
    let views = Views { witnessed: tables, plain: tables };
    let (mut writer, mut arrivals) =
        (Writer::new(&write, &[], statement, views, assurance), Vec::new());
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

/// An update or a delete of one row.
pub(super) struct RowChange {
    pub old: Row,
    /// What made the statement choose the row, or `None` if it takes the whole row to tell.
    pub filter: Option<Expr>,
    pub set: Assignments,
    /// Whether the statement may go on without the row, if that no longer passes `filter`.
    pub optional: bool,
}

fn pins(
    table: &Table,
    row: &[Value],
    columns: impl IntoIterator<Item = usize>,
) -> impl Iterator<Item = Expr> {
    columns.into_iter().map(|column| is_exactly(table, column, &row[column]))
}

/// `expr` over the first `width` columns of `row`, with the others as constants.
pub(super) fn narrowed(expr: Expr, width: usize, row: &[Value]) -> Expr {
    let column = |at| if at < width { Expr::Column(at) } else { Expr::Const(row[at].clone()) };
    expr.replace_columns(column).fold()
}

impl<'a> Writer<'a> {
    pub async fn change_all(
        &mut self,
        target: &Rel,
        set: Option<&[(usize, Expr)]>,
    ) -> SqlResult<()> {
        let rows = Box::pin(self.find(target, set)).await?;
        self.change_found(rows, set).await
    }

    pub async fn change_found(
        &mut self,
        rows: Vec<Row>,
        set: Option<&[(usize, Expr)]>,
    ) -> SqlResult<()> {
        let table = self.table();
        let filter = self.write.filter.as_ref().map(|f| self.statement.resolve(f, self.params));
        let filter = filter.transpose()?;
        if rows.is_empty() {
            let key = self.write.named_key(self.params, self.statement)?;
            let Some(key) = key.filter(|_| self.guards_reads()) else { return Ok(()) };
            return self.guard_unmatched(key, filter).await;
        }
        // Each op checks the filter again, unless that means repeating a long list for each row, or
        // costly work while the shard's other writes wait.
        let filter = filter.map(|filter| match rows.len() > 1 || filter.may_be_costly() {
            true => abridge(filter),
            false => (filter, BTreeSet::new()),
        });
        let is_whole = filter.as_ref().is_some_and(|(_, pinned)| pinned.is_empty());
        let (width, is_small) = (table.columns.len(), rows.len() <= FEW_ROWS && !self.is_piece);
        let optional = is_whole && !is_small && !self.is_guarded() && !self.is_linked();
        // No op carries long assignments, so they need not be copied for each row. Without a filter, it is swapped.
        let long = set.filter(|set| is_long(set)).map(|set| self.for_all_rows(set)).transpose()?;
        let (filter, mut arrivals) = (filter.filter(|_| long.is_none()), Vec::new());
        for mut row in rows {
            let of_row = |set| match &long {
                Some(long) => self.evaluated(long, &row),
                None => self.over_own_columns(resolve_set(set, self.params, self.statement)?, &row),
            };
            let set = set.map(of_row).transpose()?;
            row.truncate(width);
            let filter = filter.as_ref().map(|(short, pinned)| {
                let pinned = pinned.iter().copied().filter(|column| may_change(table, *column));
                Expr::all(pins(table, &row, pinned).chain([short.clone()]))
            });
            self.change(RowChange { old: row, filter, set, optional }, &mut arrivals)?;
            Size::check(arrivals.len())?;
            self.pace().await?;
        }
        // A move would queue for keys that its row may have left. Many rows that meet a lock start again anyway.
        self.draft.needs_locks |= is_small && set.is_some() && !self.rekeyed.is_empty();
        // Every key is given up before any is taken, so rows may trade places.
        self.waiting = 0;
        self.admit(arrivals).await
    }

    /// One row of `target` for each row of the table that is to change.
    async fn find(&mut self, target: &Rel, set: Option<&[(usize, Expr)]>) -> SqlResult<Vec<Row>> {
        let locking = self.statement.locking();
        if let Some(locking) = locking.filter(|it| self.goes_by_key(it)) {
            return self.find_by_key(locking, set).await.map(Vec::from_iter);
        }
        let mut found =
            self.statement.find(target, self.params, self.searched, MAX_OPS + 1).await?;
        Size::check(found.rows.len())?;
        if let Some(locking) = locking.filter(|it| it.leash != Leash::Any) {
            for row in &found.rows {
                let key = encoded_key(self.table(), row);
                locking.admit(self.table(), &key, Strength::NoKeyUpdate)?;
            }
        }
        if let Some(locking) = locking.filter(|_| !found.rows.is_empty()) {
            let modes = self.modes_for(set, &found.rows, |expr| found.widen(expr));
            let (terms, is_by_key) = ((modes, locking.mark()), self.write.key.is_some());
            let changed = self.lock_found(locking, &found.rows, terms, is_by_key).await?;
            if !changed.is_empty() {
                found.recheck(self.table(), &changed).await?;
            }
        }
        let (mut rows, mut seen) = (found.into_rows(), BTreeSet::new());
        rows.retain(|row| seen.insert(encoded_key(self.table(), row)));
        Ok(rows)
    }

    /// How to lock the rows at first. One that turns out to need more gets that later, but two transactions
    /// can deadlock on the way there. `widen` gives an assignment over the `rows`.
    pub(super) fn modes_for(
        &self,
        set: Option<&[(usize, Expr)]>,
        rows: &[Row],
        widen: impl Fn(&Expr) -> Expr,
    ) -> &'static [Mode] {
        let Some(set) = set else { return &REMOVAL };
        let changes_a_key = |(column, expr): &(usize, Expr)| {
            self.write.target.keyed.contains(column) && {
                let expr = widen(expr);
                let value = |row| expr.eval(row, &Scope::new(self.params));
                rows.iter().any(|row| value(row).as_ref() != Ok(&row[*column]))
            }
        };
        if set.iter().any(changes_a_key) { &REMOVAL } else { &REWRITE }
    }

    /// Locks the `rows` that were found, and returns those that another has changed meanwhile. It gives up what
    /// it has locked since `mark` of those that have gone.
    pub(super) async fn lock_found(
        &mut self,
        locking: &Locking<'_>,
        rows: &[Row],
        (modes, mark): (&[Mode], LockMark),
        is_by_key: bool,
    ) -> SqlResult<Changed> {
        let table = self.table();
        let mut keys: Vec<_> = rows.iter().map(|row| (table, encoded_key(table, row))).collect();
        // So that two statements cannot deadlock for having found their rows in different ways.
        keys.sort_unstable_by(|a, b| a.1.cmp(&b.1));
        keys.dedup_by(|a, b| a.1 == b.1);
        locking.lock(&keys, modes).await?;
        let mut changed =
            locking.changes_to(table, rows, (Strength::Update, locking.found_at)).await?;
        // Only a search has a confirmed epoch. Any other may lack a deletion from before the statement began.
        let keys = Vec::from_iter(keys.into_iter().map(|it| it.1));
        let deleted = locking.deleted(table, &keys, is_by_key)?;
        let saw_move = locking.saw_move(table, &keys, is_by_key);
        self.draft.saw_deletion = saw_move || !deleted.is_empty();
        changed.extend(deleted);
        let is_rewritten = !changed.is_empty()
            && changed.values().all(Option::is_some)
            && !self.draft.saw_deletion;
        if is_rewritten && locking.is_alone && self.rereads_only(rows) {
            // Then its subqueries and joins see the change as well, and so `SET n = (SELECT n + 1 …)` loses nothing.
            return Err(locking.start_again_with_all_locked());
        } else if saw_move || !is_by_key && !changed.is_empty() {
            locking
                .follow(table, (&keys, &mut changed), (Grip::Write(modes), mark))
                .boxed()
                .await?;
        } else {
            let gone = changed.iter().filter(|(_, row)| row.is_none());
            let gone = Vec::from_iter(gone.map(|(key, _)| (table.id, key.clone())));
            locking.release(mark, gone.into_iter()).await;
        }
        Ok(changed)
    }

    /// Whether a join or a subquery reads its table again, and the statement reads nothing but these `rows` of that.
    fn rereads_only(&self, rows: &[Row]) -> bool {
        let (table, rel) = (self.table(), self.write.rows());
        let [column] = table.key[..] else { return false };
        let own = |row: &Row| (table.id, Some(key::shard_hash(&row[column])));
        reads_unlocked_rows(rel, true)
            && reach_of(rel, self.params, self.statement.catalog)
                .is_subset(&rows.iter().map(own).collect())
    }

    /// `set`, without the columns that joins and subqueries have added to `row`. A subquery's failure
    /// cannot be a constant, so then all is evaluated at once. Such a row is pinned as a whole anyway.
    fn over_own_columns(
        &self,
        set: Vec<(usize, Expr)>,
        row: &[Value],
    ) -> SqlResult<Vec<(usize, Expr)>> {
        if row.iter().any(|value| matches!(value, Value::Failed(_))) {
            return self.evaluated(&set, row);
        }
        let own = |(column, expr)| (column, narrowed(expr, self.table().columns.len(), row));
        Ok(set.into_iter().map(own).collect())
    }

    fn for_all_rows(&self, set: &[(usize, Expr)]) -> SqlResult<Vec<(usize, Expr)>> {
        let resolved = |expr| self.statement.resolve(expr, self.params).map(bisected);
        set.iter().map(|(column, expr)| Ok((*column, resolved(expr)?))).collect()
    }

    /// `set` with the constants that it gives for `row`.
    fn evaluated(&self, set: &[(usize, Expr)], row: &[Value]) -> SqlResult<Vec<(usize, Expr)>> {
        let values = self.statement.eval_all(set.iter().map(|it| &it.1), row, &Scope::default())?;
        Ok(set.iter().map(|it| it.0).zip(values.into_iter().map(Expr::Const)).collect())
    }

    /// Guards that the row with this key, if there is one, still fails `filter`.
    async fn guard_unmatched(&mut self, key: Row, filter: Option<Expr>) -> SqlResult<()> {
        let table = self.table();
        let Some(costly) = filter.as_ref().filter(|filter| filter.may_be_costly()) else {
            self.draft.ops.push(guard(table, key, filter, 0));
            return Ok(());
        };
        let row = fetch(self.tables, table, &[key::encode(&key)]).await?.pop().flatten();
        self.draft.ops.push(match row {
            Some(row) => guard(table, key, conjoin(pins(table, &row, costly.columns())), 1),
            None => guard(table, key, None, 0),
        });
        Ok(())
    }

    /// Adds the ops of `change`, but for the inserts, which are left in `arrivals`.
    pub fn change(&mut self, change: RowChange, arrivals: &mut Vec<Arrival<'a>>) -> SqlResult<()> {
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
        // Only the shard would know what an update makes of a row, unless it is swapped. A foreign key
        // needs to know that only of keys.
        let is_keyed = set.iter().flatten().any(|(column, _)| target.is_keyed_by(*column));
        let is_needed = set.is_some() && self.is_guarded() || is_keyed && self.is_linked();
        let is_swapped = is_needed || moves || !portable || self.assurance == Assurance::Exact;
        let filter = filter.filter(|_| !is_swapped);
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
        let keeps_keys = |new: &Row| target.keyed.iter().all(|column| new[*column] == old[*column]);
        if !new.as_ref().is_some_and(keeps_keys) {
            self.rekeyed.push((table, encoded.clone()));
            // A swap or an update would pass new children, and others who hold the row `FOR KEY SHARE`.
            self.draft.needs_locks |= new.is_some() && !moves;
        }
        let pinned = self.pinned_by(set.as_deref());
        let exact = !optional || !pinned.is_empty() || !traded.is_empty();
        let op = |verb| Op { expect: exact.then_some(Expect::Count(1)), ..Op::new(table, verb) };
        let filter = filter.map(|filter| conjoin(pins(table, &old, pinned).chain([filter])));
        match (filter, set, new.clone()) {
            (Some(filter), Some(set), Some(new)) => {
                self.count(op(Verb::Update { key, filter, set }), &new)?;
                self.edit(table, encoded, Some(new));
            }
            (Some(filter), ..) => {
                self.count(op(Verb::Delete { key, filter }), &old)?;
                self.edit(table, encoded, None);
            }
            (None, _, Some(row)) if moves => {
                self.draft.ops.push(op(Verb::Vacate { key, old: old.clone() }));
                self.edit(table, encoded, None);
                self.waiting += row_size(&row);
                arrivals.push(Arrival { table, row });
            }
            (None, _, new) => {
                let swap = op(Verb::Swap { key, old: Some(old.clone()), new: new.clone() });
                self.count(swap, new.as_ref().unwrap_or(&old))?;
                self.edit(table, encoded, new);
            }
        }
        for (claims, before, after) in traded {
            before.into_iter().for_each(|claim| self.release(claims, claim));
            arrivals.extend(after.map(|row| Arrival { table: claims, row }));
        }
        Ok(())
    }

    pub fn assign(&self, old: &Row, set: &[(usize, Expr)]) -> SqlResult<Row> {
        let (mut new, mut weight) = (old.clone(), 0);
        for (column, expr) in set {
            new[*column] = self.statement.eval(expr, old, &Scope::default())?;
            weight += new[*column].weight();
            row::check_length(weight)?;
        }
        check_constraints(self.table(), &new)?;
        Ok(new)
    }

    /// The columns of the old row that decide its claims, and what its children refer to.
    fn pinned_by(&self, set: Option<&[(usize, Expr)]>) -> BTreeSet<usize> {
        let (table, target) = (self.table(), &self.write.target);
        let is_set = |column: &usize| set.is_none_or(|set| set.iter().any(|(c, _)| c == column));
        let is_touched = |columns: &&Vec<usize>| columns.iter().any(is_set);
        let touched = table.uniques.iter().map(|unique| &unique.columns).filter(is_touched);
        let mut pinned: BTreeSet<usize> = touched.flatten().copied().collect();
        pinned.extend(target.children.iter().map(|it| &it.referenced).filter(is_touched).flatten());
        let keyed = set.into_iter().flatten().filter(|(column, _)| target.is_keyed_by(*column));
        pinned.extend(keyed.flat_map(|(_, expr)| expr.columns()));
        pinned.retain(|column| may_change(table, *column));
        pinned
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
