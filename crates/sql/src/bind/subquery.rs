//! Subqueries in expressions, which become operators that append a column.
//!
//! Where that column will be is not known while an expression is bound, so the expression reads a
//! *placeholder*: a column number far beyond any row. A [`Stage`] later puts each operator just
//! below the first one that needs it, and the real column in place of the placeholder.

use std::collections::{BTreeMap, BTreeSet};

use pg_query::protobuf::{BoolExprType, SubLinkType};
use tributary_schema::{
    Aggregate, AggregateFunction, JoinKind, Rel, SortKey, SubqueryKind, order_shows, passes_fences,
};
use tributary_value::{AmbientCall, Expr, SqlResult, Value};

use super::effects::{Touched, may_be_skipped, refuse_unread_effects};
use super::select::Selection;
use super::types::{Typed, array_of};
use super::{Binder, check_depth, check_list, rel_size};
use crate::ast::{self, N, Node, pg, required};
use crate::build::{self, not_if};
use crate::error::{At, bail, unsupported};
use crate::reference::{
    correlated_columns, keep_lateral, lift, reads_outer_rows, reference, rewrite,
};

/// The placeholder of a level's first [`Appended`].
pub(super) const APPENDED: usize = 1 << 28;
/// The placeholder of a level's first aggregate.
pub(super) const AGGREGATES: usize = 1 << 29;
/// The placeholder of a level's first call of a window function.
pub(super) const WINDOWS: usize = 1 << 30;

#[derive(Clone, Debug)]
pub(super) struct Appended {
    /// `None` for a function that returns a set, which repeats the row for each element.
    pub kind: Option<SubqueryKind>,
    pub query: Rel,
    /// How many limits [`Binder::skip_effects`] has put on top of `query`.
    guards: usize,
    /// Whether it lacks one, since what decides if it is skipped cannot be evaluated twice.
    is_unguarded: bool,
    /// Whether it is written more than once.
    is_shared: bool,
}

impl Appended {
    pub fn new(kind: Option<SubqueryKind>, query: Rel) -> Appended {
        Appended { kind, query, guards: 0, is_unguarded: false, is_shared: false }
    }

    /// For where it runs only if it is reached.
    fn drop_guards(&mut self) {
        for _ in 0..std::mem::take(&mut self.guards) {
            let Rel::Limit { input, .. } = &mut self.query else { unreachable!("a guard is one") };
            self.query = std::mem::replace(input, build::unit());
        }
        self.is_unguarded = false;
    }
}

/// A relation under construction, and where it has the values of placeholders.
pub(super) struct Stage {
    pub rel: Rel,
    pub placed: BTreeMap<usize, usize>,
    pub touched: Touched,
}

impl Stage {
    pub fn new(rel: Rel) -> Stage {
        Stage { rel, placed: BTreeMap::new(), touched: Touched::default() }
    }

    /// Puts an operator on top. It must keep the columns where they are.
    pub fn wrap(&mut self, operator: impl FnOnce(Rel) -> Rel) {
        self.rel = operator(std::mem::replace(&mut self.rel, build::unit()));
    }

    fn substitute(&self, expr: &mut Expr, level: usize) {
        rewrite(expr, |reach, column| {
            let placed = self.placed.get(&column).filter(|_| reach == level);
            reference(reach, placed.copied().unwrap_or(column))
        });
    }
}

impl Binder<'_> {
    /// Makes `expr`, which was bound at the current level, an expression over `stage`.
    pub(super) fn place(&mut self, stage: &mut Stage, expr: &mut Expr) -> SqlResult<()> {
        if !self.level().appended.is_empty() {
            self.check_overtaking(stage, expr)?;
            expr.columns().into_iter().try_for_each(|column| self.provide(stage, column))?;
        }
        if !stage.placed.is_empty() {
            stage.substitute(expr, 0);
        }
        Ok(())
    }

    /// Projects `stage` to `columns` [in order](Rel::is_in_order), if their subqueries need that and
    /// nothing has been evaluated too early for it. The columns then become those of the new rows.
    pub(super) fn place_in_order(
        &mut self,
        stage: &mut Stage,
        columns: &mut [&mut Expr],
    ) -> SqlResult<bool> {
        if self.level().appended.is_empty() || !stage.touched.is_empty() {
            return Ok(false);
        }
        let is_new = |column: &usize| *column >= APPENDED && !stage.placed.contains_key(column);
        let read: BTreeSet<_> = columns.iter().flat_map(|it| it.columns()).filter(is_new).collect();
        let whole = Expr::Array(read.iter().copied().map(Expr::Column).collect());
        let mut needed = self.subqueries_of(&whole);
        needed.retain(|at| is_new(&(APPENDED + at)));
        let appended = &self.level().appended;
        let has_set = read.iter().any(|column| appended[column - APPENDED].kind.is_none());
        let queries = needed.iter().map(|at| &appended[*at].query);
        if has_set || !order_shows(columns.iter().map(|it| &**it), queries) {
            return Ok(false);
        }
        // One that only another subquery reads is run just before that, and so keeps its guards.
        read.iter().for_each(|column| self.level().appended[column - APPENDED].drop_guards());
        let mut projected = Vec::new();
        for column in columns {
            self.refuse_folded_effects(column)?;
            self.unshare(column, &read)?;
            column.columns().into_iter().try_for_each(|it| self.provide(stage, it))?;
            stage.substitute(column, 0);
            let moved = Expr::Column(projected.len());
            projected.push(std::mem::replace(*column, moved));
        }
        stage.wrap(|input| build::project(input, projected));
        stage.placed.clear();
        Ok(true)
    }

    /// Each mention of a subquery that reads a setting gets its own, since the setting may change
    /// between them. Only the placeholders `among` these have yet to be placed.
    fn unshare(&mut self, expr: &mut Expr, among: &BTreeSet<usize>) -> SqlResult<()> {
        if let Expr::Column(column) = expr
            && among.contains(column)
            && let shared @ Appended { is_shared: true, .. } =
                &self.level().appended[*column - APPENDED]
            && shared.query.calls(|call| call == AmbientCall::CurrentSetting)
        {
            let (copy, appended) = (shared.clone(), &mut self.level().appended);
            *column = APPENDED + appended.len();
            appended.push(copy);
            return check_list(appended.len());
        }
        expr.children_mut().into_iter().try_for_each(|child| self.unshare(child, among))
    }

    pub(super) fn place_filter(&mut self, stage: &mut Stage, condition: Expr) -> SqlResult<()> {
        let mut condition = self.reach_condition(stage, condition)?;
        self.place(stage, &mut condition)?;
        stage.wrap(|input| build::filter(input, condition));
        stage.touched = Touched::default();
        Ok(())
    }

    fn provide(&mut self, stage: &mut Stage, column: usize) -> SqlResult<()> {
        if column < APPENDED || stage.placed.contains_key(&column) {
            return Ok(());
        }
        let Appended { kind, mut query, is_unguarded, .. } =
            self.level().appended[column - APPENDED].clone();
        if is_unguarded {
            return Err(may_be_skipped());
        }
        self.charge(rel_size(&query))?;
        correlated_columns(&query).into_iter().try_for_each(|read| self.provide(stage, read))?;
        query.each_expression_mut(1, &mut |expr, level| stage.substitute(expr, level));
        stage.placed.insert(column, stage.rel.width());
        stage.wrap(|input| match kind {
            Some(kind) => Rel::Subquery { kind, input: Box::new(input), query: Box::new(query) },
            None => {
                // A volatile function is called for each row, though it reads none of it.
                let lateral = query.is_volatile() || keep_lateral(&mut query);
                build::join(JoinKind::Inner, input, query, Expr::TRUE, lateral)
            }
        });
        check_depth(&stage.rel)
    }

    fn check_takes_subqueries(&mut self) -> SqlResult<()> {
        let clause = &self.level().clause;
        match clause.subqueries {
            true => Ok(()),
            false => unsupported(format_args!("a subquery in {}", clause.name)),
        }
    }

    /// Equal subqueries share a placeholder, which is how `GROUP BY` recognises its own.
    pub(super) fn append(&mut self, new: Appended) -> SqlResult<Expr> {
        self.check_takes_subqueries()?;
        let level = self.level();
        let known =
            level.appended.iter().position(|it| it.kind == new.kind && it.query == new.query);
        if let Some(index) = known.filter(|_| !new.query.is_volatile() && !new.query.locks_rows()) {
            level.appended[index].is_shared = true;
            return Ok(Expr::Column(APPENDED + index));
        }
        if new.kind.is_none() && level.appended.iter().any(|known| known.kind.is_none()) {
            return unsupported("a set-returning function within an expression, beside another");
        }
        level.appended.push(new);
        check_list(level.appended.len())?;
        Ok(Expr::Column(APPENDED + level.appended.len() - 1))
    }

    /// For a `value` that is skipped if any of `stops` is true. Its subqueries are run before that is
    /// known, so each one that would move a sequence, change a setting or lock a row gets a limit of no rows then.
    pub(super) fn skip_effects(
        &mut self,
        value: &Expr,
        stops: impl Iterator<Item = Expr>,
    ) -> SqlResult<()> {
        let shows = |query: &Rel| query.calls(AmbientCall::has_effect) || query.locks_rows();
        let skipped = self.subqueries_that(value, shows);
        self.guard(skipped, stops)
    }

    fn guard(
        &mut self,
        skipped: BTreeSet<usize>,
        stops: impl Iterator<Item = Expr>,
    ) -> SqlResult<()> {
        if skipped.is_empty() {
            return Ok(());
        }
        let arms: Vec<_> = stops.map(|stop| (stop, Expr::Const(Value::Int(0)))).collect();
        if arms.is_empty() {
            return Ok(());
        }
        let limit = Expr::Case { arms, otherwise: Box::new(Expr::NULL) };
        // What decides is never skipped. The subject of a `CASE` is part of each condition.
        for at in &skipped - &self.subqueries_of(&limit) {
            if limit.is_volatile() {
                self.level().appended[at].is_unguarded = true;
                continue;
            }
            let limit = Some(lift(self.repeat(&limit)?, 1));
            let Appended { kind, query, guards, .. } = &mut self.level().appended[at];
            let mut input = Box::new(std::mem::replace(query, build::unit()));
            // Two rows decide its answer, and all the outer rows that reach a limit share its evaluation.
            if *guards == 0 && *kind == Some(SubqueryKind::Scalar) && !input.is_volatile() {
                let limit = Some(Expr::Const(Value::Int(2)));
                input = Box::new(Rel::Limit { input, limit, offset: None });
            }
            *guards += 1;
            *query = Rel::Limit { input, limit, offset: None };
        }
        Ok(())
    }

    /// For operands that are evaluated in turn, until one passes `stops`.
    pub(super) fn skip_later_effects<'e>(
        &mut self,
        operands: impl Iterator<Item = &'e Expr> + Clone,
        stops: fn(Expr) -> Expr,
    ) -> SqlResult<()> {
        operands.clone().enumerate().skip(1).try_for_each(|(at, operand)| {
            self.skip_effects(operand, operands.clone().take(at).cloned().map(stops))
        })
    }

    /// The places of the subqueries that `value` needs, and that have an effect.
    pub(super) fn effects_of(&mut self, value: &Expr) -> BTreeSet<usize> {
        self.subqueries_that(value, |query| query.calls(AmbientCall::has_effect))
    }

    fn subqueries_that(&mut self, value: &Expr, test: fn(&Rel) -> bool) -> BTreeSet<usize> {
        if self.levels.last().is_none_or(|level| level.appended.is_empty()) {
            return BTreeSet::new();
        }
        let mut found = self.subqueries_of(value);
        let appended = &self.level().appended;
        found.retain(|at| test(&appended[*at].query));
        found
    }

    /// Those of this level that `value` needs, by their places.
    pub(super) fn subqueries_of(&mut self, value: &Expr) -> BTreeSet<usize> {
        let (appended, mut found) = (&self.level().appended, BTreeSet::new());
        let mut columns = Vec::from_iter(value.columns());
        while let Some(column) = columns.pop() {
            let at = column.checked_sub(APPENDED).filter(|at| *at < appended.len());
            if let Some(at) = at.filter(|at| appended[*at].kind.is_some() && found.insert(*at)) {
                columns.extend(correlated_columns(&appended[at].query));
            }
        }
        found
    }

    fn exists(&mut self, query: Rel) -> SqlResult<Expr> {
        self.append(Appended::new(Some(SubqueryKind::Exists), query))
    }

    fn subselect(&mut self, link: &pg::SubLink) -> SqlResult<Selection> {
        // Where none is taken, its names may not even be in scope.
        self.check_takes_subqueries()?;
        let select = ast::select(required(&link.subselect)?)?;
        let mut selection = self.barring_steps(Some("a subquery"), |it| it.select(select))?;
        self.resolve_unknowns(&mut selection.outputs)?;
        Ok(selection)
    }

    pub(super) fn sublink(&mut self, link: &pg::SubLink) -> SqlResult<Typed> {
        let selection = self.subselect(link)?;
        let (query, value) = match (link.sub_link_type(), &selection.outputs[..]) {
            (SubLinkType::ExistsSublink, _) => {
                refuse_unread_effects(&selection.input)?;
                return self
                    .exists(self.as_joined(tested_once(selection.input)))
                    .map(Typed::boolean);
            }
            (kind @ (SubLinkType::AnySublink | SubLinkType::AllSublink), _) => {
                let (name, subject) = self.tested(link)?;
                let all = kind == SubLinkType::AllSublink;
                return self.quantified_subquery(name, subject, selection, all).map(Typed::boolean);
            }
            (SubLinkType::ExprSublink, [only]) => {
                let value = only.value.clone();
                self.subquery_name.clone_from(&only.name);
                (selection.into_rel(), value)
            }
            (SubLinkType::ArraySublink, [only]) => {
                let value = Typed { ty: array_of(only.value.ty)?, ..only.value.clone() };
                (collect_array(selection), value)
            }
            _ => bail!(SYNTAX_ERROR, "subquery must return only one column"),
        };
        let query = if is_drawn_once(&query) { Rel::once(query) } else { query };
        let expr = self.append(Appended::new(Some(SubqueryKind::Scalar), query))?;
        Ok(Typed { expr, ..value })
    }

    /// The operator and the left side of an `IN`, `ANY` or `ALL`.
    fn tested<'l>(&mut self, link: &'l pg::SubLink) -> SqlResult<(&'l str, Vec<Typed>)> {
        let name =
            if link.oper_name.is_empty() { "=" } else { ast::builtin_name(&link.oper_name)? };
        Ok((name, self.row(required(&link.testexpr)?)?))
    }

    /// The comparison of `subject` with one row of `selection`, as seen from inside it.
    fn row_test(
        &mut self,
        name: &str,
        subject: Vec<Typed>,
        selection: &Selection,
    ) -> SqlResult<Expr> {
        if subject.len() != selection.outputs.len() {
            let amount = if subject.len() < selection.outputs.len() { "many" } else { "few" };
            bail!(SYNTAX_ERROR, "subquery has too {amount} columns");
        }
        let lifted = subject
            .iter()
            .map(|value| Ok(Typed { expr: lift(self.repeat(&value.expr)?, 1), ..*value }));
        let lifted = lifted.collect::<SqlResult<_>>()?;
        self.compare_rows(name, lifted, selection.outputs.iter().map(|o| o.value.clone()).collect())
    }

    /// The `rows` of a subquery, for a `test` that has its select list in it. That is only for rows which the subquery gives.
    fn rows_for(&self, test: &Expr, rows: Rel) -> Rel {
        let may_move = rows.any(&|it| !matches!(it, Rel::Filter { .. } | Rel::Table { .. }))
            && !matches!(rows, Rel::Limit { .. });
        let shows = || !passes_fences(test) || rows.shows_spellings_to(test, self.catalog);
        if may_move && shows() { Rel::fence(rows) } else { rows }
    }

    /// `ANY` is true if a row passes, and otherwise null if a row's test is null.
    pub(super) fn quantified_subquery(
        &mut self,
        name: &str,
        subject: Vec<Typed>,
        selection: Selection,
        all: bool,
    ) -> SqlResult<Expr> {
        let test = not_if(all, self.row_test(name, subject, &selection)?);
        let undecided = build::is_null(self.repeat(&test)?);
        let rows = self.rows_for(&test, selection.input);
        let undecided = build::filter(self.repeat_rel(&rows)?, undecided);
        let passes = self.exists(build::filter(rows, test))?;
        let arms = vec![(passes, Expr::TRUE), (self.exists(undecided)?, Expr::NULL)];
        Ok(not_if(all, Expr::Case { arms, otherwise: Box::new(Expr::FALSE) }))
    }

    /// A condition that rows must pass. Null is as good as false there, so each of its conjuncts
    /// that is an `IN` or `NOT IN` needs only one subquery.
    pub(super) fn condition(&mut self, node: &Node, construct: &str) -> SqlResult<Expr> {
        let is_any = |link: &pg::SubLink| link.sub_link_type() == SubLinkType::AnySublink;
        match ast::kind(node)? {
            N::SubLink(link) if is_any(link) => self.passes_any(link, false).at(link.location),
            N::BoolExpr(logic) => match (logic.boolop(), &logic.args[..]) {
                (BoolExprType::AndExpr, args) => {
                    let terms = args.iter().map(|arg| self.condition(arg, "AND"));
                    let terms = terms.collect::<SqlResult<Vec<_>>>()?;
                    // PostgreSQL tests these in any order, so one that cannot be repeated may be last.
                    let stops =
                        |it: Expr| if it.is_volatile() { Expr::FALSE } else { is_not_true(it) };
                    // For the same reason a subquery may lock its rows first, and so lead to the others.
                    for (at, term) in terms.iter().enumerate() {
                        let skipped = self.effects_of(term);
                        self.guard(skipped, terms[..at].iter().cloned().map(stops))?;
                    }
                    Ok(Expr::all(terms))
                }
                (BoolExprType::NotExpr, [Node { node: Some(N::SubLink(link)) }])
                    if is_any(link) =>
                {
                    self.passes_any(link, true).at(link.location)
                }
                _ => self.boolean(node, construct),
            },
            _ => self.boolean(node, construct),
        }
    }

    fn passes_any(&mut self, link: &pg::SubLink, negated: bool) -> SqlResult<Expr> {
        let selection = listed_once(self.subselect(link)?);
        let (name, subject) = self.tested(link)?;
        let test = self.row_test(name, subject, &selection)?;
        let test = if negated { Expr::Coalesce(vec![test, Expr::TRUE]) } else { test };
        let is_outer = |it: &Expr| matches!(it, Expr::Outer { .. });
        let is_correlated = reads_outer_rows(&selection.input)
            || selection.outputs.iter().any(|output| output.value.expr.contains(&is_outer));
        let query = build::filter(self.rows_for(&test, selection.input), test);
        let query = if negated || is_correlated { query } else { self.as_joined(query) };
        Ok(not_if(negated, self.exists(query)?))
    }

    /// Tells a recheck that PostgreSQL makes a join of this `EXISTS`, by projecting its filter to no columns.
    fn as_joined(&self, query: Rel) -> Rel {
        match query {
            Rel::Filter { .. } if self.rechecks => build::project(query, Vec::new()),
            Rel::Sort { input, .. } if self.rechecks => self.as_joined(*input),
            Rel::Limit { input, limit: limit @ Some(Expr::Const(_)), offset: None } => {
                Rel::Limit { input: Box::new(self.as_joined(*input)), limit, offset: None }
            }
            other => other,
        }
    }
}

pub(super) fn is_not_true(condition: Expr) -> Expr {
    build::not(Expr::Coalesce(vec![condition, Expr::FALSE]))
}

/// PostgreSQL evaluates a subquery again for each row only if it reads that row.
fn is_drawn_once(query: &Rel) -> bool {
    has_own_draws(query) && correlated_columns(query).is_empty()
}

/// Whether it is volatile, apart from what is evaluated [once](Rel::once) for the whole statement.
fn has_own_draws(rel: &Rel) -> bool {
    let below = || rel.inputs().into_iter().any(|(input, _)| has_own_draws(input));
    let is_settled = rel.is_once() && !reads_outer_rows(rel);
    !is_settled && (rel.expressions().into_iter().any(Expr::is_volatile) || below())
}

/// The subquery of an `IN`, to which the test is about to be added. That reads the outer row, but
/// must not cause the list to be drawn again.
fn listed_once(mut selection: Selection) -> Selection {
    let values = || selection.outputs.iter().map(|output| &output.value.expr);
    if !has_own_draws(&selection.input) && !values().any(Expr::is_volatile) {
        return selection;
    }
    let list = build::project(selection.input, values().cloned().collect());
    selection.input = if is_drawn_once(&list) { Rel::once(list) } else { list };
    let outputs = selection.outputs.iter_mut().enumerate();
    outputs.for_each(|(at, output)| output.value.expr = Expr::Column(at));
    selection
}

/// The subquery of an `EXISTS`, whose order and limit PostgreSQL drops.
fn tested_once(query: Rel) -> Rel {
    match query {
        _ if is_drawn_once(&query) => {
            let limit = Some(Expr::Const(Value::Int(1)));
            Rel::once(Rel::Limit { input: Box::new(query), limit, offset: None })
        }
        Rel::Limit { input, limit: Some(Expr::Const(Value::Int(1..))), offset: None }
        | Rel::Sort { input, .. }
            if has_own_draws(&input) =>
        {
            tested_once(*input)
        }
        _ => joined_once(query),
    }
}

/// A lateral subquery, or that of an `EXISTS`. If only its `WHERE` and its columns read the outer
/// row, and are not themselves volatile, PostgreSQL makes it a join, which evaluates its `FROM` once.
pub(super) fn joined_once(query: Rel) -> Rel {
    match query {
        _ if !has_own_draws(&query) || is_drawn_once(&query) || query.is_in_order() => query,
        Rel::Project { input, columns } if !columns.iter().any(Expr::is_volatile) => {
            build::project(once_or_joined(*input), columns)
        }
        Rel::Filter { input, condition } if !condition.is_volatile() => {
            build::filter(once_or_joined(*input), condition)
        }
        _ => query,
    }
}

fn once_or_joined(input: Rel) -> Rel {
    if is_drawn_once(&input) { Rel::once(input) } else { joined_once(input) }
}

/// `ARRAY(SELECT …)`: the one column of every row, in order.
fn collect_array(mut selection: Selection) -> Rel {
    let Typed { expr: argument, ty: argument_type, .. } = selection.outputs.remove(0).value;
    let (function, order) = (AggregateFunction::Array, order_of(&selection.input));
    let array =
        Aggregate { function, argument, argument_type, distinct: false, filter: None, order };
    let input = Box::new(selection.input);
    let collected = Rel::Aggregate { input, groups: Vec::new(), aggregates: vec![array] };
    let empty = Expr::Const(Value::array([]));
    build::project(collected, vec![Expr::Coalesce(vec![Expr::Column(0), empty])])
}

fn order_of(rel: &Rel) -> Vec<SortKey> {
    match rel {
        Rel::Sort { by, .. } => by.clone(),
        Rel::Limit { input, .. } | Rel::Subquery { input, .. } | Rel::DistinctOn { input, .. } => {
            order_of(input)
        }
        Rel::Lock { input, .. } => order_of(input),
        _ => Vec::new(),
    }
}
