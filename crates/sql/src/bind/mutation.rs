//! `INSERT`, `UPDATE`, `DELETE` and `TRUNCATE`.

use std::collections::{BTreeMap, BTreeSet};

use pg_query::protobuf::{OnConflictAction, OverridingKind};
use tributary_schema::{
    Action, Arbiter, Catalog, Field, Mutation, OnConflict, Rel, Restart, Table, Upsert,
};
use tributary_value::{AmbientCall, Expr, Function, SqlResult};

use super::from::Named;
use super::scope::{Clause, Scope};
use super::select::Outputs;
use super::set::row_width;
use super::subquery::Stage;
use super::{Binder, check_depth};
use crate::ast::{self, N, Node, each, pg, required};
use crate::error::{At, bail, error, refuse, unsupported};
use crate::{Statement, build};

/// The table that a statement writes, and what the statement calls it.
#[derive(Clone, Copy)]
struct Target<'a> {
    table: &'a Table,
    name: &'a str,
    catalog: &'a Catalog,
}

impl Target<'_> {
    fn named(self) -> Named {
        Named {
            rel: build::scan(self.table),
            scope: Scope::of_table(self.table, self.name, self.catalog),
        }
    }
}

pub(super) fn default_of(table: &Table, column: usize) -> Expr {
    table.columns[column].default.clone().unwrap_or(Expr::NULL)
}

/// A whole row, from the values of `columns` and the defaults of the rest.
pub(super) fn full_row(table: &Table, columns: &[usize], values: Vec<Expr>) -> Vec<Expr> {
    let mut row = vec![None; table.columns.len()];
    columns.iter().zip(values).for_each(|(column, value)| row[*column] = Some(value));
    row.into_iter()
        .enumerate()
        .map(|(i, value)| value.unwrap_or_else(|| default_of(table, i)))
        .collect()
}

/// The columns that a statement lists, or else all that are visible.
pub(super) fn listed_columns(table: &Table, names: &[&str]) -> SqlResult<Vec<usize>> {
    if names.is_empty() {
        return Ok(table.visible_columns().map(|(index, _)| index).collect());
    }
    let mut columns = Vec::new();
    for name in names {
        let column = column_of(table, name)?;
        if columns.contains(&column) {
            bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
        }
        columns.push(column);
    }
    Ok(columns)
}

pub(crate) fn column_of(table: &Table, name: &str) -> SqlResult<usize> {
    let missing = || {
        error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{}\" does not exist", table.name)
    };
    table.column_named(name).ok_or_else(missing)
}

fn is_default(node: &Node) -> bool {
    matches!(node.node, Some(N::SetToDefault(_)))
}

impl<'a> Binder<'a> {
    pub(super) fn table(&self, relation: &pg::RangeVar) -> SqlResult<&'a Table> {
        let name = ast::relation_name(relation).at(relation.location)?;
        match self.catalog.table_named(name) {
            Some(table) => Ok(table),
            None if self.catalog.views.contains_key(name) => {
                unsupported("writing to or copying a view")
            }
            None => Err(error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist"))
                .at(relation.location),
        }
    }

    fn target<'t>(&self, relation: &'t Option<pg::RangeVar>) -> SqlResult<Target<'t>>
    where
        'a: 't,
    {
        let relation = required(relation)?;
        let name = relation.alias.as_ref().map_or(&relation.relname, |alias| &alias.aliasname);
        Ok(Target { table: self.table(relation)?, name, catalog: self.catalog })
    }

    /// Refuses a value that could be acknowledged, and then dropped with its column.
    pub(super) fn check_lasting(&self, table: &Table, column: usize) -> SqlResult<()> {
        if self.catalog.is_being_added(table.id, column) {
            bail!(REFUSED, "column \"{}\" is still being added", table.columns[column].name);
        }
        Ok(())
    }

    fn mutation(
        &mut self,
        target: Target,
        mut action: Action,
        returning: &Option<pg::ReturningClause>,
    ) -> SqlResult<Mutation> {
        let (Action::Insert { rows: rel, .. }
        | Action::Update { target: rel, .. }
        | Action::Delete { target: rel }) = &mut action;
        check_depth(rel)?;
        super::fences::settle(rel, self.catalog, false);
        let returning = match returning {
            Some(returning) => self.returning(target, returning)?,
            None => Vec::new(),
        };
        let (params, locks) = (self.param_types()?, self.locks);
        Ok(Mutation { table: target.table.id, action, params, returning, locks })
    }

    fn returning(
        &mut self,
        target: Target,
        returning: &pg::ReturningClause,
    ) -> SqlResult<Vec<(Field, Expr)>> {
        refuse(&[(!returning.options.is_empty(), "RETURNING WITH")])?;
        let bind = |binder: &mut Self| binder.targets(&returning.exprs, Outputs::Final);
        let (mut outputs, _) =
            self.within(target.named().scope, Clause::scalar("RETURNING"), bind)?;
        self.resolve_unknowns(&mut outputs)?;
        Ok(outputs.into_iter().map(|output| (output.field(), output.value.expr)).collect())
    }

    pub(super) fn insert(&mut self, insert: &pg::InsertStmt) -> SqlResult<Mutation> {
        let target = self.target(&insert.relation)?;
        let target = Target { table: &*self.localized(target.table)?, ..target };
        let rows = self.with(insert.with_clause.as_ref(), |binder| {
            binder.inserted_rows(target.table, insert)
        })?;
        let on_conflict =
            insert.on_conflict_clause.as_deref().map(|clause| self.on_conflict(target, clause));
        let action = Action::Insert { rows, on_conflict: on_conflict.transpose()? };
        self.mutation(target, action, &insert.returning_clause)
    }

    fn inserted_rows(&mut self, table: &Table, insert: &pg::InsertStmt) -> SqlResult<Rel> {
        refuse(&[
            (insert.r#override() == OverridingKind::OverridingUserValue, "OVERRIDING USER VALUE"),
            (
                each!(ResTarget, insert.cols).any(|c| !c.indirection.is_empty()),
                "assigning to part of a column",
            ),
        ])?;
        for column in each!(ResTarget, insert.cols) {
            column_of(table, &column.name).at(column.location)?;
        }
        let names: Vec<_> =
            each!(ResTarget, insert.cols).map(|column| column.name.as_str()).collect();
        let columns = listed_columns(table, &names)?;
        let check_width = |width: usize| match width.cmp(&columns.len()) {
            std::cmp::Ordering::Greater => {
                bail!(SYNTAX_ERROR, "INSERT has more expressions than target columns")
            }
            std::cmp::Ordering::Less if !names.is_empty() => {
                bail!(SYNTAX_ERROR, "INSERT has more target columns than expressions")
            }
            _ => Ok(()),
        };
        let overrides = insert.r#override() == OverridingKind::OverridingSystemValue;
        let Some(source) = &insert.select_stmt else {
            return Ok(Rel::Values {
                rows: vec![full_row(table, &[], Vec::new())],
                width: table.columns.len(),
            });
        };
        let source = ast::select(source)?;
        if is_plain_values(source) {
            check_width(row_width(&source.values_lists)?)?;
            let bind = |binder: &mut Self| {
                binder.inserted_values(table, &columns, &source.values_lists, overrides)
            };
            return Ok(self.within(Scope::default(), Clause::row("VALUES"), bind)?.0);
        }
        let selection = self.select_for(source, Outputs::Final)?;
        check_width(selection.outputs.len())?;
        let mut values = Vec::new();
        for (output, &column) in selection.outputs.into_iter().zip(&columns) {
            if !overrides {
                self.catalog.check_writable(table, column)?;
            }
            self.check_lasting(table, column)?;
            values.push(self.assign(output.value, &table.columns[column])?);
        }
        Ok(match may_recall_own_number(table, values.iter()) {
            true => with_defaults(table, &columns, build::project(selection.input, values)),
            false => build::project(selection.input, full_row(table, &columns, values)),
        })
    }

    fn inserted_values(
        &mut self,
        table: &Table,
        columns: &[usize],
        lists: &[Node],
        overrides: bool,
    ) -> SqlResult<Rel> {
        let default_size: usize =
            table.columns.iter().map(|c| c.default.as_ref().map_or(1, super::expr_size)).sum();
        // Defaults are small, but a wide table repeats many of them for each row.
        self.charge(default_size * lists.len() / 8)?;
        for (index, &column) in columns.iter().enumerate().filter(|_| !overrides) {
            if lists
                .iter()
                .filter_map(|list| ast::items(list).get(index))
                .any(|node| !is_default(node))
            {
                self.catalog.check_writable(table, column)?;
            }
        }
        let mut rows: Vec<Vec<Expr>> = Vec::with_capacity(lists.len());
        for list in lists {
            let values = ast::items(list).iter().zip(columns);
            let values = values.map(|(node, &column)| self.value_or_default(node, table, column));
            rows.push(values.collect::<SqlResult<_>>()?);
        }
        // PostgreSQL takes several rows for a query, but evaluates one in the order of the table's columns.
        if rows.len() > 1 && may_recall_own_number(table, rows.iter().flatten()) {
            let width = rows[0].len();
            return Ok(with_defaults(table, columns, self.rows(rows, width)?));
        }
        let rows = rows.into_iter().map(|values| full_row(table, columns, values));
        self.rows(rows.collect(), table.columns.len())
    }

    fn value_or_default(&mut self, node: &Node, table: &Table, column: usize) -> SqlResult<Expr> {
        if is_default(node) {
            Ok(default_of(table, column))
        } else {
            self.check_lasting(table, column)?;
            self.assigned(node, &table.columns[column])
        }
    }

    fn on_conflict(
        &mut self,
        target: Target,
        clause: &pg::OnConflictClause,
    ) -> SqlResult<OnConflict> {
        let arbiter = match &clause.infer {
            Some(infer) => self.arbiter(target.table, infer)?,
            None => Arbiter::Any,
        };
        if clause.action() != OnConflictAction::OnconflictUpdate {
            return Ok(OnConflict { arbiter, update: None });
        }
        if arbiter == Arbiter::Any {
            bail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            );
        }
        let excluded = Scope::of_table(target.table, "excluded", self.catalog)
            .offset(target.table.columns.len());
        let bind = |binder: &mut Self| {
            let set = binder.assignments(target.table, &clause.target_list)?;
            let condition =
                clause.where_clause.as_deref().map(|node| binder.boolean(node, "WHERE"));
            Ok(Upsert { set, condition: condition.transpose()? })
        };
        let scope = target.named().scope.merge(excluded)?;
        Ok(OnConflict {
            arbiter,
            update: Some(self.within(scope, Clause::scalar("ON CONFLICT"), bind)?.0),
        })
    }

    fn arbiter(&self, table: &Table, infer: &pg::InferClause) -> SqlResult<Arbiter> {
        let bind = |node: &Node| {
            let expr = Binder::new(self.catalog).conversion(node, table)?;
            let has_parameter = expr.contains(&|it| matches!(it, Expr::Param(_)));
            refuse(&[(has_parameter, "a parameter in the target of ON CONFLICT")]).map(|()| expr)
        };
        let mut wanted = Vec::new();
        for element in each!(IndexElem, infer.index_elems) {
            let is_plain = element.collation.is_empty() && element.opclass.is_empty();
            refuse(&[(!is_plain, "ON CONFLICT with a collation or an operator class")])?;
            wanted.push(match &element.expr {
                Some(node) => bind(node)?,
                None => Expr::Column(column_of(table, &element.name).at(infer.location)?),
            });
        }
        let known = infer.where_clause.as_deref().map(bind).transpose()?;
        let known = known.map_or(Vec::new(), Expr::into_conjuncts);
        let as_set = |columns: &[usize]| columns.iter().copied().collect::<BTreeSet<_>>();
        let is_named = |name: &str, values: Vec<Expr>| match &wanted[..] {
            [] => name == infer.conname,
            _ => {
                values.iter().all(|it| wanted.contains(it))
                    && wanted.iter().all(|it| values.contains(it))
            }
        };
        let is_meant = |name: &str, columns: &[usize]| {
            is_named(name, columns.iter().copied().map(Expr::Column).collect())
        };
        // An index of all rows meets every conflict that a partial one of the same values does.
        let has_whole = is_meant(&table.key_name, &table.key)
            || table.uniques.iter().any(|it| is_named(&it.name, it.values()) && it.covers(&[]));
        let known = if has_whole { &[][..] } else { &known };
        let fits =
            |it: &tributary_schema::Unique| is_named(&it.name, it.values()) && it.covers(known);
        refuse(&[(
            !has_whole && table.uniques.iter().filter(|it| fits(it)).count() > 1,
            "an ON CONFLICT that fits several partial indexes",
        )])?;
        // One that is still being built would not find the older rows.
        if let Some(index) = table
            .uniques
            .iter()
            .position(|unique| fits(unique) && self.catalog.is_validated(table.id, unique))
        {
            return Ok(Arbiter::Unique(index));
        }
        let mut meant = table.uniques.iter().filter(|it| fits(it));
        if meant.any(|unique| self.catalog.is_being_mended(unique.claims)) {
            bail!(REFUSED, "{}", tributary_schema::BEING_MENDED);
        }
        let mut implied =
            self.catalog.declarations_of(table.id).filter(|known| known.references.is_none());
        match implied.find(|known| is_meant(&known.name, &known.columns)) {
            _ if is_meant(&table.key_name, &table.key) => Ok(Arbiter::PrimaryKey),
            Some(known) if as_set(&known.columns) == as_set(&table.key) => Ok(Arbiter::PrimaryKey),
            Some(_) => unsupported("ON CONFLICT on a constraint that extends the primary key"),
            None if wanted.is_empty() => {
                bail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{}\" for table \"{}\" does not exist",
                    infer.conname,
                    table.name
                )
            }
            None => bail!(
                INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"
            ),
        }
    }

    fn assignments(&mut self, table: &Table, list: &[Node]) -> SqlResult<Vec<(usize, Expr)>> {
        let mut set: Vec<(usize, Expr)> = Vec::new();
        for target in each!(ResTarget, list) {
            refuse(&[(!target.indirection.is_empty(), "assigning to part of a column")])?;
            let column = column_of(table, &target.name).at(target.location)?;
            if set.iter().any(|(earlier, _)| *earlier == column) {
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", target.name);
            }
            let node = assigned_node(required(&target.val)?)?;
            if !is_default(node) {
                self.catalog.check_writable(table, column)?;
            }
            set.push((column, self.value_or_default(node, table, column)?));
        }
        Ok(set)
    }

    /// Runs `bind` over the rows of the table, joined with `others`, that pass `condition`.
    fn over_target<T>(
        &mut self,
        target: Target,
        others: &[Node],
        condition: Option<&Node>,
        bind: impl FnOnce(&mut Self, Stage) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.rechecks = true;
        let Named { rel, scope } = self.relations(Some(target.named()), others)?;
        let bind = |binder: &mut Self| {
            let mut stage = Stage::new(rel);
            binder.where_clause(&mut stage, condition)?;
            bind(binder, stage)
        };
        Ok(self.within(scope, Clause::row("UPDATE"), bind)?.0)
    }

    pub(super) fn update(&mut self, update: &pg::UpdateStmt) -> SqlResult<Mutation> {
        let target = self.target(&update.relation)?;
        let target = Target { table: &*self.localized(target.table)?, ..target };
        let action = self.with(update.with_clause.as_ref(), |binder| {
            binder.over_target(
                target,
                &update.from_clause,
                update.where_clause.as_deref(),
                |binder, mut stage| {
                    binder.check_returning(target, &update.returning_clause)?;
                    let mut set = binder.assignments(target.table, &update.target_list)?;
                    binder.note_assigned_constants(&update.target_list, &set);
                    set.iter_mut().try_for_each(|(_, value)| binder.place(&mut stage, value))?;
                    Ok(Action::Update { target: stage.rel, set })
                },
            )
        })?;
        self.mutation(target, action, &update.returning_clause)
    }

    pub(super) fn delete(&mut self, delete: &pg::DeleteStmt) -> SqlResult<Mutation> {
        let target = self.target(&delete.relation)?;
        let action = self.with(delete.with_clause.as_ref(), |binder| {
            binder.over_target(
                target,
                &delete.using_clause,
                delete.where_clause.as_deref(),
                |binder, stage| {
                    binder.check_returning(target, &delete.returning_clause)?;
                    Ok(Action::Delete { target: stage.rel })
                },
            )
        })?;
        self.mutation(target, action, &delete.returning_clause)
    }

    /// In PostgreSQL, `RETURNING` also sees the joined relations, and `*` includes them.
    fn check_returning(
        &mut self,
        target: Target,
        returning: &Option<pg::ReturningClause>,
    ) -> SqlResult<()> {
        let Some(returning) = returning.as_ref().filter(|_| self.level().scope.items.len() > 1)
        else {
            return Ok(());
        };
        let outputs = self.in_clause(Clause::scalar("RETURNING"), |binder| {
            binder.targets(&returning.exprs, Outputs::Final)
        })?;
        let mut read = outputs.iter().flat_map(|output| output.value.expr.columns());
        refuse(&[(
            read.any(|column| column >= target.table.columns.len()),
            "RETURNING a column of a joined table",
        )])
    }

    pub(super) fn truncate(&mut self, truncate: &pg::TruncateStmt) -> SqlResult<Statement> {
        let (mut deletes, mut restarts) = (Vec::<Mutation>::new(), BTreeMap::new());
        let mut tables = each!(RangeVar, truncate.relations)
            .map(|name| self.table(name))
            .collect::<SqlResult<Vec<_>>>()?;
        let (named, mut cascaded) =
            (BTreeSet::from_iter(tables.iter().map(|it| it.id)), Vec::new());
        tables.reverse();
        while let Some(table) = tables.pop() {
            if deletes.iter().any(|delete| delete.table == table.id) {
                continue;
            }
            cascaded.extend((!named.contains(&table.id)).then(|| table.name.clone()));
            if truncate.restart_seqs {
                let owned =
                    (0..table.columns.len()).filter_map(|i| self.catalog.sequence_of(table.id, i));
                restarts.extend(owned.map(|it| (it.name.clone(), Restart::at(it.first))));
            }
            if truncate.behavior() == pg::DropBehavior::DropCascade {
                let referring =
                    self.catalog.declarations.iter().filter(|known| known.refers_to(table.id));
                tables.extend(referring.map(|known| &*self.catalog.tables[&known.table]));
            }
            let action = Action::Delete { target: build::scan(table) };
            deletes.push(Mutation {
                table: table.id,
                action,
                params: Vec::new(),
                returning: Vec::new(),
                locks: false,
            });
        }
        self.check_truncation(&deletes)?;
        Ok(Statement::Truncate(deletes, restarts, cascaded))
    }

    /// Children go in the same write as their parents, so there is nothing to search for.
    fn check_truncation(&self, deletes: &[Mutation]) -> SqlResult<()> {
        let goes = |table| deletes.iter().any(|delete| delete.table == table);
        let left = self.catalog.foreign_keys().find(|key| goes(key.parent) && !goes(key.child));
        let Some(key) = left else { return Ok(()) };
        let [child, parent] = [key.child, key.parent].map(|id| &self.catalog.tables[&id].name);
        Err(error!(NOT_SUPPORTED, "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(format!("Table \"{child}\" references \"{parent}\"."))
            .with_hint(format!(
                "Truncate table \"{child}\" at the same time, or use TRUNCATE ... CASCADE."
            )))
    }
}

/// Whether a `lastval` or a `currval` among `values` could see a number that is drawn for the same row.
fn may_recall_own_number<'e>(table: &'e Table, values: impl Iterator<Item = &'e Expr>) -> bool {
    use AmbientCall::{CurrVal, LastVal, NextVal};
    // Each sequence that is named by a constant, and `None` for any other.
    let (mut recalled, mut drawn) = (BTreeSet::new(), BTreeSet::new());
    for expr in values.chain(table.columns.iter().flat_map(|column| &column.default)) {
        expr.visit(&mut |node| {
            if let Expr::Call(Function::Ambient(call @ (CurrVal | LastVal | NextVal)), args) = node
            {
                let sequences = if *call == NextVal { &mut drawn } else { &mut recalled };
                sequences.insert(args.first().and_then(Expr::as_const).cloned());
            }
        });
    }
    let may_be_among =
        |some: &BTreeSet<_>, others: &BTreeSet<_>| some.contains(&None) && !others.is_empty();
    !recalled.is_disjoint(&drawn)
        || may_be_among(&recalled, &drawn)
        || may_be_among(&drawn, &recalled)
}

/// Whole rows of `table`, from `rows` of its first so many `columns`. Each row's defaults are evaluated after it.
fn with_defaults(table: &Table, columns: &[usize], rows: Rel) -> Rel {
    let given = build::columns(0..rows.width());
    build::project(rows, full_row(table, columns, given))
}

/// Only then do the columns give the values their types, and may `DEFAULT` appear.
fn is_plain_values(select: &pg::SelectStmt) -> bool {
    !select.values_lists.is_empty()
        && select.sort_clause.is_empty()
        && select.locking_clause.is_empty()
        && select.limit_count.is_none()
        && select.limit_offset.is_none()
        && select.with_clause.is_none()
}

/// Sees through `SET (a, b) = (1, 2)`.
fn assigned_node(node: &Node) -> SqlResult<&Node> {
    let N::MultiAssignRef(multiple) = ast::kind(node)? else { return Ok(node) };
    let N::RowExpr(row) = ast::kind(required(&multiple.source)?)? else {
        return unsupported("assigning to several columns from a subquery");
    };
    if row.args.len() != multiple.ncolumns as usize {
        bail!(SYNTAX_ERROR, "number of columns does not match number of values");
    }
    Ok(&row.args[multiple.colno as usize - 1])
}
