//! `SELECT`, in one canonical shape, from which any absent clause is left out:
//!
//! ```text
//! Project(Limit(DistinctOn(Sort(Aggregate[DISTINCT](Filter(Aggregate(Filter(from))))))))
//! ```
//!
//! Nothing is optimised here, so that queries that are written alike come out equal.

use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{LimitOption, SetOperation, SortByDir, SortByNulls};
use tributary_schema::{Over, Rel, SortKey};
use tributary_value::{Comparison, Direction, Expr, Function, MathOp, SqlResult, Type, Value};

use super::collation::{is_recased, key_of_output, sorts_recased};
use super::expr::{column_name, is_named_by_subquery, is_star};
use super::from::Named;
use super::scope::{Clause, Output, Scope};
use super::subquery::{AGGREGATES, Stage, WINDOWS};
use super::types::{Typed, check_equality, check_not_jsonb, check_order, distinct_rows};
use super::{Binder, check_list, lock};
use crate::ast::{self, N, Node, each, pg, required};
use crate::build;
use crate::error::{At, bail, error, refuse, unsupported};

/// A `SELECT` whose last projection is still open: its user may give an untyped literal a type.
pub(super) struct Selection {
    pub input: Rel,
    pub outputs: Vec<Output>,
}

impl Selection {
    pub fn into_rel(self) -> Rel {
        build::project(
            self.input,
            self.outputs.into_iter().map(|output| output.value.expr).collect(),
        )
    }
}

/// Whether a select list goes straight to a client or a table, or another query reads it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outputs {
    Final,
    Read,
}

/// The clauses that are evaluated after grouping.
#[derive(Default)]
struct Tail {
    outputs: Vec<Output>,
    having: Option<Expr>,
    order: Vec<SortKey>,
    distinct: bool,
    distinct_on: Vec<Expr>,
}

impl Tail {
    fn keys(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.order.iter_mut().map(|key| &mut key.expr).chain(&mut self.distinct_on)
    }

    fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let outputs = self.outputs.iter_mut().map(|output| &mut output.value.expr);
        let order = self.order.iter_mut().map(|key| &mut key.expr);
        outputs.chain(&mut self.having).chain(order).chain(&mut self.distinct_on)
    }

    /// Makes every expression a column of a new row, and returns what that row consists of.
    fn materialize(&mut self) -> Vec<Expr> {
        let outputs = self.outputs.iter_mut().enumerate();
        let mut row: Vec<_> =
            outputs.map(|(i, o)| std::mem::replace(&mut o.value.expr, Expr::Column(i))).collect();
        for key in self.keys() {
            let index = row.iter().position(|column| column == key).unwrap_or_else(|| {
                row.push(key.clone());
                row.len() - 1
            });
            *key = Expr::Column(index);
        }
        row
    }
}

pub(crate) fn direction(by: &pg::SortBy) -> SqlResult<Direction> {
    refuse(&[(by.sortby_dir() == SortByDir::SortbyUsing, "ORDER BY ... USING")])?;
    let descending = by.sortby_dir() == SortByDir::SortbyDesc;
    let nulls_first = match by.sortby_nulls() {
        SortByNulls::SortbyNullsFirst => true,
        SortByNulls::SortbyNullsLast => false,
        _ => descending,
    };
    Ok(Direction { descending, nulls_first })
}

impl Binder<'_> {
    pub(super) fn select(&mut self, select: &pg::SelectStmt) -> SqlResult<Selection> {
        self.select_for(select, Outputs::Read)
    }

    pub(super) fn select_for(
        &mut self,
        select: &pg::SelectStmt,
        outputs: Outputs,
    ) -> SqlResult<Selection> {
        if self.marks_padding || !self.levels.is_empty() || !self.ctes.is_empty() {
            return self.select_once(select, outputs);
        }
        // Joins are bound before the expressions that turn out to need their marks.
        let params = self.params.clone();
        match self.select_once(select, outputs) {
            Err(_) if self.marks_padding => {
                self.params = params;
                self.ctes.clear();
                self.select_once(select, outputs)
            }
            bound => bound,
        }
    }

    fn select_once(&mut self, select: &pg::SelectStmt, outputs: Outputs) -> SqlResult<Selection> {
        refuse(&[
            (select.into_clause.is_some(), "SELECT INTO"),
            (select.limit_option() == LimitOption::WithTies, "FETCH ... WITH TIES"),
        ])?;
        let clauses = lock::clauses(select)?;
        self.locks |= !clauses.is_empty();
        self.locking += usize::from(!select.locking_clause.is_empty());
        self.with(select.with_clause.as_ref(), |binder| {
            if select.op() != SetOperation::SetopNone {
                let rows = binder.set_operation(select)?;
                binder.ordered(rows, select)
            } else if !select.values_lists.is_empty() {
                let rows = binder.values(&select.values_lists)?;
                binder.ordered(rows, select)
            } else {
                binder.rechecks |= !clauses.is_empty();
                let outer = std::mem::replace(&mut binder.lock_clauses, clauses);
                let from = binder.relations(None, &select.from_clause);
                binder.lock_clauses = outer;
                let Named { rel, scope } = from?;
                let rel = if select.locking_clause.is_empty() { rel } else { lock::with_keys(rel) };
                Ok(binder
                    .within(scope, Clause::SELECT, |binder| binder.clauses(rel, select, outputs))?
                    .0)
            }
        })
    }

    /// The `ORDER BY` and `LIMIT` of a `VALUES` or a set operation.
    fn ordered(&mut self, rows: Named, select: &pg::SelectStmt) -> SqlResult<Selection> {
        let mut tail = Tail { outputs: rows.scope.columns.clone(), ..Tail::default() };
        let scope = Scope { items: Vec::new(), ..rows.scope };
        let bind = |binder: &mut Self| {
            tail.order = binder.order_by(&select.sort_clause, &mut tail.outputs)?;
            binder.finish(Stage::new(rows.rel), tail, select)
        };
        Ok(self.within(scope, Clause::row("ORDER BY"), bind)?.0)
    }

    fn clauses(
        &mut self,
        from: Rel,
        select: &pg::SelectStmt,
        outputs: Outputs,
    ) -> SqlResult<Selection> {
        self.name_windows(&select.window_clause)?;
        let mut tail =
            Tail { outputs: self.targets(&select.target_list, outputs)?, ..Tail::default() };
        let mut stage = Stage::new(from);
        self.where_clause(&mut stage, select.where_clause.as_deref())?;
        if let Some(having) = &select.having_clause {
            let bind = |binder: &mut Self| binder.condition(having, "HAVING");
            tail.having = Some(self.in_clause(Clause::grouped("HAVING"), bind)?);
        }
        tail.order = self.order_by(&select.sort_clause, &mut tail.outputs)?;
        let groups = self.group_by(&select.group_clause, &mut tail.outputs)?;
        self.distinct(&select.distinct_clause, &mut tail)?;

        if !self.level().aggregates.is_empty() {
            select.from_clause.iter().try_for_each(|item| self.check_aggregated(item))?;
        }
        let is_grouped =
            !groups.is_empty() || tail.having.is_some() || !self.level().aggregates.is_empty();
        if !select.locking_clause.is_empty() && (is_grouped || !select.distinct_clause.is_empty()) {
            return unsupported("FOR UPDATE with grouping or DISTINCT");
        }
        let mut windows = std::mem::take(&mut self.level().windows);
        if is_grouped {
            let of_windows = windows.iter_mut().flat_map(Over::expressions_mut);
            stage = self.group(stage, groups, tail.expressions().chain(of_windows))?;
        }
        if let Some(having) = tail.having.take() {
            self.place_filter(&mut stage, having)?;
        }
        let has_window = self.level().total.is_some() || !windows.is_empty();
        refuse(&[(
            has_window && !select.locking_clause.is_empty(),
            "FOR UPDATE with a window function",
        )])?;
        self.count_window(&stage.rel)?;
        if self.level().total.is_some() {
            stage.wrap(Rel::fence);
        }
        self.place_windows(&mut stage, windows)?;
        self.finish(stage, tail, select)
    }

    pub(super) fn where_clause(&mut self, stage: &mut Stage, node: Option<&Node>) -> SqlResult<()> {
        let Some(node) = node else { return Ok(()) };
        let condition =
            self.in_clause(Clause::row("WHERE"), |binder| binder.condition(node, "WHERE"))?;
        self.place_filter(stage, condition)
    }

    pub(super) fn targets(&mut self, list: &[Node], role: Outputs) -> SqlResult<Vec<Output>> {
        let (mut outputs, mut sets) = (Vec::new(), Vec::new());
        for target in each!(ResTarget, list) {
            let node = required(&target.val)?;
            let name = if target.name.is_empty() { column_name(node) } else { &target.name };
            self.note_target(target, node);
            match ast::kind(node)? {
                _ if role == Outputs::Final && is_recased(node)? => {
                    outputs.push(Output { name: name.to_owned(), value: self.collated(node)? });
                }
                N::FuncCall(call) => {
                    let (value, returns_set) = self.call_or_set(call).at(call.location)?;
                    sets.extend(returns_set.then_some(outputs.len()));
                    outputs.push(Output { name: name.to_owned(), value });
                }
                N::ColumnRef(column) if is_star(column) => {
                    outputs.extend(self.listed_star(column).at(column.location)?);
                }
                _ if target.name.is_empty() && is_named_by_subquery(node) => {
                    let value = self.expr(node)?;
                    outputs.push(Output { name: self.subquery_name.clone(), value });
                }
                _ => outputs.push(Output { name: name.to_owned(), value: self.expr(node)? }),
            }
            check_list(outputs.len())?;
        }
        self.in_step(&mut outputs, &sets)?;
        Ok(outputs)
    }

    /// Turns the outputs at `sets` from arrays into their elements, which go side by side.
    fn in_step(&mut self, outputs: &mut [Output], sets: &[usize]) -> SqlResult<()> {
        let arrays: Vec<_> = sets.iter().map(|&at| outputs[at].value.clone()).collect();
        match sets {
            [] => {}
            &[only] => outputs[only].value = self.each_of(arrays[0].clone())?,
            _ => {
                let positions = self.positions(&arrays)?;
                let position = self.each_of(positions)?.expr;
                for (&at, array) in sets.iter().zip(arrays) {
                    outputs[at].value.expr =
                        Expr::Call(Function::Subscript, vec![array.expr, position.clone()]);
                }
            }
        }
        Ok(())
    }

    /// An entry of `ORDER BY`, `GROUP BY` or `DISTINCT ON`: an output's name or number, or else an
    /// expression. Only in `GROUP BY` does an input of that name come first.
    fn key(&mut self, node: &Node, outputs: &mut [Output], clause: &str) -> SqlResult<Typed> {
        let index = match ast::kind(node)? {
            N::AConst(pg::AConst { val: Some(Val::Ival(number)), .. }) => {
                let index = (number.ival as usize).wrapping_sub(1);
                if index >= outputs.len() {
                    bail!(
                        INVALID_COLUMN_REFERENCE,
                        "{clause} position {} is not in select list",
                        number.ival
                    );
                }
                Some(index)
            }
            N::AConst(_) => bail!(SYNTAX_ERROR, "non-integer constant in {clause}"),
            N::ColumnRef(column) if column.fields.len() == 1 => {
                let name = column_name(node);
                let is_input = self.level().scope.columns.iter().any(|input| input.name == name);
                if clause == "GROUP BY" && is_input {
                    None
                } else {
                    output_named(outputs, name, clause)?
                }
            }
            _ => None,
        };
        let Some(index) = index else {
            let clause = Clause { is_key: true, ..self.level().clause };
            let bind = if is_recased(node)? { Self::collated } else { Self::expr };
            let mut value = self.in_clause(clause, |binder| bind(binder, node))?;
            self.resolve_unknown(&mut value)?;
            return Ok(value);
        };
        let value = &mut outputs[index].value;
        self.resolve_unknown(value)?;
        self.charge(super::expr_size(&value.expr))?;
        Ok(value.clone())
    }

    fn order_by(&mut self, list: &[Node], outputs: &mut [Output]) -> SqlResult<Vec<SortKey>> {
        check_list(list.len())?;
        let mut order: Vec<SortKey> = Vec::new();
        for by in each!(SortBy, list) {
            let node = required(&by.node)?;
            let key = match self.collated_key(node).at(ast::location(node))? {
                Some(key) => key,
                None => self.key(node, outputs, "ORDER BY").at(ast::location(node))?,
            };
            check_order(key.ty).at(ast::location(node))?;
            let direction = direction(by)?;
            let expr = key_of_output(&key.expr).unwrap_or(key.expr);
            if order.iter().all(|earlier| earlier.expr != expr) {
                order.push(SortKey { expr, direction });
            }
        }
        Ok(order)
    }

    /// Each distinct key once.
    fn equality_keys(
        &mut self,
        list: &[Node],
        outputs: &mut [Output],
        clause: &str,
    ) -> SqlResult<Vec<Expr>> {
        check_list(list.len())?;
        let mut keys = Vec::new();
        for node in list {
            let nodes = match ast::kind(node)? {
                N::RowExpr(row) => &row.args[..],
                _ => std::slice::from_ref(node),
            };
            for node in nodes {
                let key = self.key(node, outputs, clause).at(ast::location(node))?;
                check_equality(key.ty).at(ast::location(node))?;
                check_not_jsonb(key.ty, clause).at(ast::location(node))?;
                if !keys.contains(&key.expr) {
                    keys.push(key.expr);
                    check_list(keys.len())?;
                }
            }
        }
        Ok(keys)
    }

    fn group_by(&mut self, list: &[Node], outputs: &mut [Output]) -> SqlResult<Vec<Expr>> {
        let groups = self.equality_keys(list, outputs, "GROUP BY")?;
        let level = self.level();
        let mut read: Vec<_> = groups.iter().flat_map(Expr::columns).collect();
        while let Some(column) = read.pop() {
            if column >= WINDOWS
                || level.total.is_some_and(|at| column == super::subquery::APPENDED + at)
            {
                bail!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
            }
            if column >= AGGREGATES {
                bail!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
            }
            if let Some(index) = column.checked_sub(super::subquery::APPENDED) {
                let mut columns =
                    crate::reference::correlated_columns(&level.appended[index].query);
                columns.sort_unstable();
                columns.dedup();
                read.extend(columns);
            }
        }
        Ok(groups)
    }

    fn distinct(&mut self, list: &[Node], tail: &mut Tail) -> SqlResult<()> {
        let is_collated = |key: &SortKey| sorts_recased(&key.expr);
        refuse(&[(
            !list.is_empty() && tail.order.iter().any(is_collated),
            "DISTINCT with an ORDER BY of lower() or upper() in an ICU collation",
        )])?;
        // A plain `DISTINCT` is a list of one empty node.
        if let [Node { node: None }] = list {
            tail.distinct = true;
            self.resolve_unknowns(&mut tail.outputs)?;
            tail.outputs.iter().try_for_each(|output| check_equality(output.value.ty))?;
            if !tail.order.iter().all(|key| tail.outputs.iter().any(|o| o.value.expr == key.expr)) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                );
            }
            return Ok(());
        }
        tail.distinct_on = self.equality_keys(list, &mut tail.outputs, "DISTINCT ON")?;
        if !tail
            .order
            .iter()
            .take(tail.distinct_on.len())
            .all(|key| tail.distinct_on.contains(&key.expr))
        {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
            );
        }
        Ok(())
    }

    /// Evaluates a select list and its keys [in order](super::reached), before the rows are sorted or
    /// made distinct. Unless it is `whole`, a volatile column that is no key is put off, as in PostgreSQL.
    fn reach_list(&mut self, stage: &mut Stage, tail: &mut Tail, whole: bool) -> SqlResult<()> {
        self.check_unordered(stage, tail.expressions().map(|it| &*it))?;
        tail.expressions().try_for_each(|expr| self.expand_sets(stage, expr))?;
        let keys = Vec::from_iter(tail.keys().map(|key| key.clone()));
        let mut row = tail.materialize();
        let is_due = |expr: &&mut Expr| whole || keys.contains(expr) || !expr.is_volatile();
        self.append_in_order(stage, row.iter_mut().filter(is_due))?;
        tail.expressions().for_each(|it| *it = it.clone().replace_columns(|at| row[at].clone()));
        Ok(())
    }

    /// Everything from `DISTINCT` up.
    fn finish(
        &mut self,
        mut stage: Stage,
        mut tail: Tail,
        select: &pg::SelectStmt,
    ) -> SqlResult<Selection> {
        // `ORDER BY random()` must sort by the very value that it may also return.
        let is_volatile = tail.keys().any(|key| key.is_volatile());
        let has_set = self.level().appended.iter().any(|appended| appended.kind.is_none());
        // Whether PostgreSQL expands the set before or after it picks rows depends on its plan.
        refuse(&[(
            has_set && !tail.distinct_on.is_empty(),
            "DISTINCT ON beside a set-returning function",
        )])?;
        if tail.keys().any(|key| !self.effects_of(key).is_empty()) {
            // PostgreSQL may evaluate the select list before it sorts.
            let mut unsorted = Stage::new(build::unit());
            tail.expressions().try_for_each(|expr| self.check_overtaking(&mut unsorted, expr))?;
        }
        let sets = tail.expressions().any(|expr| self.sets_in_subquery(&stage, expr));
        let is_early = tail.distinct || is_volatile || has_set;
        if sets && (is_early || tail.keys().any(|key| self.sets_in_subquery(&stage, key))) {
            self.reach_list(&mut stage, &mut tail, is_early)?;
        }
        if is_early {
            tail.expressions().try_for_each(|expr| self.place(&mut stage, expr))?;
        }
        if tail.distinct {
            let types: Vec<_> = tail.outputs.iter().map(|output| output.value.ty).collect();
            stage = Stage::new(distinct_rows(stage.rel, tail.materialize(), &types)?);
        } else if is_volatile {
            self.resolve_unknowns(&mut tail.outputs)?;
            stage = Stage::new(build::project(stage.rel, tail.materialize()));
        }
        tail.keys().try_for_each(|key| self.place(&mut stage, key))?;
        let Tail { mut outputs, order, distinct_on, .. } = tail;
        if !order.is_empty() && outputs.len() > 1 && !self.level().appended.is_empty() {
            // If PostgreSQL sorts, it runs subqueries before that, and other columns' volatile calls after.
            let mut early = Stage { placed: stage.placed.clone(), ..Stage::new(build::unit()) };
            outputs.iter().try_for_each(|it| self.check_overtaking(&mut early, &it.value.expr))?;
        }
        if !order.is_empty() {
            stage.wrap(|input| Rel::Sort { input: Box::new(input), by: order });
        }
        if !distinct_on.is_empty() {
            stage.wrap(|input| Rel::DistinctOn { input: Box::new(input), on: distinct_on });
        }
        if !select.locking_clause.is_empty() {
            lock::lift(&mut stage.rel);
        }
        let offset = self.row_count(select.limit_offset.as_deref(), "OFFSET")?;
        let limit = self.row_count(select.limit_count.as_deref(), "LIMIT")?;
        // PostgreSQL evaluates the select list for the rows that it skips too.
        let mut values = outputs.iter().map(|output| &output.value.expr);
        let skips_late =
            offset.is_some() && values.any(|it| it.has_effect() || !self.effects_of(it).is_empty());
        let limited = |limit, offset| |input| Rel::Limit { input: Box::new(input), limit, offset };
        match (&limit, &offset) {
            (Some(limit), Some(offset)) if skips_late => {
                const NONE: Expr = Expr::Const(Value::Int(0));
                let skipped = Expr::Coalesce(vec![self.repeat(offset)?, NONE]);
                let add = Function::Attempt(MathOp::Add, Type::Int8);
                let otherwise = Box::new(Expr::Call(add, vec![self.repeat(limit)?, skipped]));
                let arms = vec![(Expr::compare(Comparison::Eq, self.repeat(limit)?, NONE), NONE)];
                stage.wrap(limited(Some(Expr::Case { arms, otherwise }), None));
            }
            (None, None) if select.limit_count.is_some() => stage.wrap(Rel::fence),
            (None, None) => {}
            _ if skips_late => {}
            _ => stage.wrap(limited(limit.clone(), offset.clone())),
        }
        // A literal or a parameter stays where it is, since it may have no type yet.
        let values = outputs.iter_mut().map(|output| &mut output.value.expr);
        let mut values: Vec<_> =
            values.filter(|value| !matches!(value, Expr::Const(_) | Expr::Param(_))).collect();
        if !self.place_in_order(&mut stage, &mut values)? {
            values.iter_mut().try_for_each(|value| self.place(&mut stage, value))?;
        }
        if skips_late {
            let values = values.into_iter().enumerate();
            let row = values.map(|(at, it)| std::mem::replace(it, Expr::Column(at))).collect();
            stage.wrap(|input| limited(limit, offset)(build::project(input, row)));
        }
        Ok(Selection { input: stage.rel, outputs })
    }

    fn row_count(&mut self, node: Option<&Node>, clause: &'static str) -> SqlResult<Option<Expr>> {
        let Some(node) = node else { return Ok(None) };
        let value = self.in_clause(Clause::scalar(clause), |binder| binder.expr(node))?;
        let count = self.expect(value, Type::Int8, clause).at(ast::location(node))?;
        if !count.columns().is_empty() {
            let error =
                error!(INVALID_COLUMN_REFERENCE, "argument of {clause} must not contain variables");
            return Err(error).at(ast::location(node));
        }
        Ok(Some(count).filter(|count| *count != Expr::NULL))
    }
}

fn output_named(outputs: &[Output], name: &str, clause: &str) -> SqlResult<Option<usize>> {
    let Some(first) = outputs.iter().position(|output| output.name == name) else {
        return Ok(None);
    };
    if outputs.iter().any(|other| other.name == name && other.value != outputs[first].value) {
        bail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
    }
    Ok(Some(first))
}
