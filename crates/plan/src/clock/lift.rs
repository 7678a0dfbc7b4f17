//! Lifts each comparison with a bound to the top of its query, where a reader can make it.
//!
//! An expression *moves* if it reads a bound or a fold. What stays beneath is *held*, and reads only the
//! ends of the spans: it keeps each row that some bound within them may let through.
//!
//! Invariant: for any bounds strictly within their spans, a [`Lifted`] finishes to the rows of the
//! relation that it was made from, but for its `spare_padding`.

use tributary_schema::{
    Aggregate, AggregateFunction, Bound, BoundOrigin, Catalog, Finish, JoinKind, Ranking, Rel,
    SortKey, SubqueryKind,
};
use tributary_value::{Comparison, Expr, SqlResult, Type};

use super::inexact;
use super::keys::identifies;
use super::padding::{keeps_true_rows, rejects_padding};
use crate::logic::{Vars, binding, map_order, position_in, when};
use crate::stages::{count_all, int};

pub struct Lifter<'a> {
    pub catalog: &'a Catalog,
    pub bounds: Vec<Bound>,
    /// How many the cache has. The ends of the spans follow them.
    arguments: usize,
    /// How many have been made.
    pub folds: usize,
}

/// A relation, as what is held and what is left to do.
pub struct Lifted {
    pub held: Rel,
    /// Over the columns of `held`. It always has the outputs.
    pub finish: Finish,
    /// Conditions of left joins. Where one fails, the row is padded although it should perhaps be gone, since
    /// another match may pass. Only an aggregate that ignores such rows can take it from there.
    pub spare_padding: Vec<Expr>,
}

pub fn require(is_so: bool, otherwise: &str) -> SqlResult<()> {
    is_so.then_some(()).ok_or_else(|| inexact(otherwise))
}

/// Whether it is the later values that pass.
fn is_lower_bound(comparison: Comparison) -> bool {
    matches!(comparison, Comparison::Gt | Comparison::Ge)
}

impl Lifted {
    pub fn of(held: Rel) -> Self {
        let outputs = (0..held.width()).map(Expr::Column).collect();
        Self { held, finish: Finish { outputs, ..Finish::default() }, spare_padding: Vec::new() }
    }

    /// An expression of its outputs, over the held columns.
    pub fn place(&self, expr: &Expr) -> Expr {
        expr.clone().replace_columns(|column| self.finish.outputs[column].clone())
    }

    fn with_held(self, wrap: impl FnOnce(Box<Rel>) -> Rel) -> Self {
        Self { held: wrap(Box::new(self.held)), ..self }
    }

    /// All that read the held columns.
    fn expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        let Finish { folds, filter, ranking, outputs, .. } = &mut self.finish;
        let arrays = folds.iter_mut().flat_map(|fold| &mut fold.arrays);
        let keys = ranking.order.iter_mut().map(|key| &mut key.expr);
        arrays.chain(filter).chain(keys).chain(outputs).chain(&mut self.spare_padding)
    }

    fn unlimited(self) -> SqlResult<Self> {
        let Ranking { limit, offset, .. } = &self.finish.ranking;
        require(limit.is_none() && offset.is_none(), "it decides the rows of a subquery's LIMIT")?;
        Ok(self)
    }

    fn unranked(self) -> SqlResult<Self> {
        require(self.finish.ranking.order.is_empty(), "it decides the order of a subquery")?;
        self.unlimited()
    }

    fn unpadded(self) -> SqlResult<Self> {
        let why = "it decides which of several rows a LEFT JOIN matches";
        require(self.spare_padding.is_empty(), why).map(|()| self)
    }
}

impl<'a> Lifter<'a> {
    pub fn new(catalog: &'a Catalog, arguments: usize, bounds: Vec<Bound>) -> Self {
        Self { catalog, bounds, arguments, folds: 0 }
    }

    /// The last of the held plan's arguments.
    fn cap(&self) -> usize {
        self.arguments + 2 * self.bounds.len()
    }

    pub fn bound(&self, at: usize) -> Expr {
        Expr::Param(self.cap() + 1 + at)
    }

    pub fn end_of_span(&self, bound: usize, is_late: bool) -> Expr {
        Expr::Param(self.arguments + 2 * bound + usize::from(is_late))
    }

    pub fn moves(&self, expr: &Expr) -> bool {
        expr.contains(&|it| matches!(it, Expr::Param(at) if *at > self.cap()))
    }

    /// A comparison of a value with the bound at some position.
    pub fn as_test<'e>(&self, expr: &'e Expr) -> Option<(Comparison, &'e Expr, usize)> {
        let Expr::Compare(comparison, value, bound) = expr else { return None };
        let at = (0..self.bounds.len()).find(|at| self.bound(*at) == **bound)?;
        Some((*comparison, value, at))
    }

    /// A test against the end of its span that lets the most rows through, or else the fewest.
    pub fn at_end(&self, test: &Expr, is_lenient: bool) -> Option<Expr> {
        let (comparison, value, at) = self.as_test(test).filter(|it| !self.moves(it.1))?;
        let end = self.end_of_span(at, is_lower_bound(comparison) != is_lenient);
        Some(Expr::compare(comparison, value.clone(), end))
    }

    /// A condition that does not move, and is never less true than `condition`, or else never more.
    fn relaxed(&self, condition: &Expr, is_lenient: bool) -> Expr {
        let each = |terms: &[Expr]| terms.iter().map(|it| self.relaxed(it, is_lenient)).collect();
        match condition {
            _ if !self.moves(condition) => condition.clone(),
            Expr::And(terms) => Expr::And(each(terms)),
            Expr::Or(terms) => Expr::Or(each(terms)),
            Expr::Not(term) => Expr::Not(Box::new(self.relaxed(term, !is_lenient))),
            _ => self.at_end(condition, is_lenient).unwrap_or(Expr::Const(is_lenient.into())),
        }
    }

    /// Makes one of `columns` of each largest part of `expr` that reads a row and does not move.
    pub fn carry(&self, expr: &mut Expr, columns: &mut Vec<Expr>) {
        if self.moves(expr) {
            expr.children_mut().into_iter().for_each(|child| self.carry(child, columns));
        } else if !expr.is_row_independent() {
            *expr = Expr::Column(position_in(columns, expr));
        }
    }

    /// Holds only `columns`, and then what the finish reads.
    fn projected(&self, mut lifted: Lifted, mut columns: Vec<Expr>) -> Lifted {
        lifted.expressions().for_each(|expr| self.carry(expr, &mut columns));
        lifted.with_held(|input| Rel::Project { input, columns })
    }

    /// Holds each output that does not move at its own position, where a subquery looks for it.
    fn aligned(&self, lifted: Lifted) -> Lifted {
        let held = |it: &Expr| if self.moves(it) { Expr::NULL } else { it.clone() };
        let columns = lifted.finish.outputs.iter().map(held).collect();
        let mut lifted = self.projected(lifted, columns);
        let outputs = lifted.finish.outputs.iter_mut().enumerate();
        outputs.filter(|(_, it)| !self.moves(it)).for_each(|(at, it)| *it = Expr::Column(at));
        lifted
    }

    /// A whole query, as the two halves of a [`Sliding`](tributary_schema::Sliding).
    pub fn split(&mut self, rel: &Rel) -> SqlResult<(Rel, Finish)> {
        let mut lifted = self.lift(rel)?.unpadded()?;
        let (mut shown, mut hidden) = (Vec::new(), Vec::new());
        if !lifted.finish.outputs.iter().any(|it| self.moves(it)) {
            shown = std::mem::take(&mut lifted.finish.outputs);
        }
        lifted.expressions().for_each(|expr| self.carry(expr, &mut hidden));
        // A held row gets the tail that its reader expects only if there is a column to put in it.
        hidden.extend(hidden.is_empty().then_some(Expr::NULL));
        lifted.finish.edges = self.edges(&mut lifted);
        let columns = [shown, hidden].concat();
        Ok((Rel::Project { input: Box::new(lifted.held), columns }, lifted.finish))
    }

    fn edges(&self, lifted: &mut Lifted) -> Vec<(Expr, usize)> {
        let mut all: Vec<Expr> = lifted.expressions().map(|it| it.clone()).collect();
        for fold in &lifted.finish.folds {
            let over_arrays = |it: &Expr| it.clone().replace_columns(|at| fold.arrays[at].clone());
            all.extend(fold.filter.iter().chain(&fold.inputs).map(over_arrays));
        }
        let mut edges = Vec::new();
        for expr in &all {
            expr.visit(&mut |node| {
                let edge = self.as_test(node).map(|(_, value, at)| (value.clone(), at));
                edges.extend(edge.filter(|edge| !edges.contains(edge)));
            });
        }
        edges
    }

    fn is_still(&self, rel: &Rel) -> bool {
        !rel.any(&|rel| rel.expressions().into_iter().any(|it| self.moves(it)))
    }

    fn lift(&mut self, rel: &Rel) -> SqlResult<Lifted> {
        match rel {
            _ if self.is_still(rel) => Ok(Lifted::of(rel.clone())),
            Rel::Filter { input, condition } => {
                let mut input = self.lift(input)?.unlimited()?;
                let (condition, moving) = self.conditions(input.place(condition));
                let padding = &mut input.spare_padding;
                padding.retain(|matches| !moving.iter().any(|it| rejects_padding(it, matches)));
                require(
                    padding.iter().all(|on| moving.iter().all(|it| keeps_true_rows(it, on))),
                    "a condition tests the rows that a LEFT JOIN pads on its account",
                )?;
                input.finish.filter.extend(moving);
                Ok(input.with_held(|input| Rel::Filter { input, condition }))
            }
            Rel::Project { input, columns } => {
                let mut input = self.lift(input)?;
                input.finish.outputs = columns.iter().map(|it| input.place(it)).collect();
                Ok(input)
            }
            Rel::Sort { input, by } => self.lift(input)?.unlimited().map(|it| self.sort(it, by)),
            Rel::Limit { input, limit, offset } => {
                let input = self.lift(input)?.unlimited()?.unpadded()?;
                Ok(self.limit(input, limit.clone(), offset.clone()))
            }
            Rel::Aggregate { input, groups, aggregates } => {
                let input = self.lift(input)?.unranked()?;
                self.aggregate(input, groups, aggregates)
            }
            Rel::Join { kind, left, right, on, lateral } => {
                let left = self.lift(left)?.unranked()?;
                if *lateral {
                    self.check_correlation(&left, right)?;
                }
                let right = self.lift(right)?.unranked()?.unpadded()?;
                self.join((*kind, *lateral), left, right, on)
            }
            Rel::Subquery { kind, input, query } => {
                let input = self.lift(input)?;
                self.check_correlation(&input, query)?;
                self.subquery(*kind, self.aligned(input), query)
            }
            _ => Err(inexact("it is within DISTINCT ON, VALUES, a set operation or a FULL JOIN")),
        }
    }

    /// What can be checked of `condition` beforehand, and the terms that are left to check.
    fn conditions(&self, condition: Expr) -> (Expr, Vec<Expr>) {
        let held = Expr::all([self.relaxed(&condition, true)]);
        (held, condition.into_conjuncts().into_iter().filter(|it| self.moves(it)).collect())
    }

    fn sort(&mut self, mut input: Lifted, by: &[SortKey]) -> Lifted {
        let by = map_order(by, |key| input.place(key));
        if by.iter().any(|key| self.moves(&key.expr)) {
            input.finish.ranking.order = by;
            return input;
        }
        for test in &input.finish.filter {
            if let Some(((comparison, value, at), first)) = self.as_test(test).zip(by.first())
                && first.expr == *value
                && first.direction.descending != is_lower_bound(comparison)
                && self.bounds[at].origin == BoundOrigin::Parameter
            {
                self.bounds[at].origin = BoundOrigin::Cursor;
            }
        }
        input.finish.ranking.order.clear();
        input.with_held(|input| Rel::Sort { input, by })
    }

    fn limit(&self, mut input: Lifted, limit: Option<Expr>, offset: Option<Expr>) -> Lifted {
        let finish = &mut input.finish;
        if finish.filter.is_empty() && finish.ranking.order.is_empty() {
            return input.with_held(|input| Rel::Limit { input, limit, offset });
        }
        (finish.ranking.limit, finish.ranking.offset) = (limit, offset);
        if !finish.is_capped() {
            return input;
        }
        let limit = Some(Expr::Param(self.cap()));
        input.with_held(|input| Rel::Limit { input, limit, offset: None })
    }

    /// A subquery is held, so it cannot be given a value that moves.
    fn check_correlation(&self, outer: &Lifted, query: &Rel) -> SqlResult<()> {
        let mut moves = false;
        query.each_expression(0, &mut |expr, level| {
            moves |= expr.contains(&|it| {
                matches!(it, Expr::Outer { depth, column }
                    if *depth == level && self.moves(&outer.finish.outputs[*column]))
            });
        });
        require(!moves, "a subquery reads a value that depends on it")
    }

    fn join(
        &self,
        (kind, lateral): (JoinKind, bool),
        left: Lifted,
        mut right: Lifted,
        on: &Expr,
    ) -> SqlResult<Lifted> {
        // Unlike a held column, what is worked out later is not null where the row is padding.
        let needs_mark =
            kind == JoinKind::Left && right.finish.outputs.iter().any(|it| self.moves(it));
        right.finish.outputs.extend(needs_mark.then_some(Expr::TRUE));
        let (mut both, mut right) = (self.aligned(left), self.aligned(right));
        let (width, first) = (both.held.width(), both.finish.outputs.len());
        right.expressions().for_each(|it| *it = it.clone().map_columns(|column| width + column));
        let mark = right.finish.outputs.pop_if(|_| needs_mark);
        both.finish.outputs.append(&mut right.finish.outputs);
        both.finish.folds.append(&mut right.finish.folds);

        let is_still = on.columns().iter().all(|at| !self.moves(&both.finish.outputs[*at]));
        require(is_still, "a join's condition reads a value that depends on it")?;
        let (on, mut moving) = self.conditions(both.place(on));
        moving.extend(right.finish.filter.into_iter().chain(mark));
        if kind == JoinKind::Inner {
            both.finish.filter.extend(moving);
        } else if !moving.is_empty() {
            let matches = Expr::all(moving);
            for output in &mut both.finish.outputs[first..] {
                *output = when(matches.clone(), output.clone(), Expr::NULL);
            }
            if !identifies(self.catalog, &right.held, &equated(&on, width, right.held.width())) {
                both.spare_padding.push(matches);
            }
        }
        let right = Box::new(right.held);
        Ok(both.with_held(|left| Rel::Join { kind, left, right, on, lateral }))
    }

    /// `input` is aligned.
    fn subquery(&mut self, kind: SubqueryKind, input: Lifted, query: &Rel) -> SqlResult<Lifted> {
        if self.is_still(query) {
            return Ok(with_subquery(input, kind, query.clone()));
        }
        if kind == SubqueryKind::Exists {
            return self.exists(input, query);
        }
        let is_one_row = matches!(beneath_projections(query), Rel::Aggregate { groups, .. } if groups.is_empty());
        require(is_one_row, "it decides which row a scalar subquery has")?;
        let total = self.lift(query)?;
        self.join((JoinKind::Inner, true), input, total, &Expr::TRUE)
    }

    /// Whether any row may pass is held as an `EXISTS` of its own, from which a plan can start.
    fn exists(&mut self, input: Lifted, query: &Rel) -> SqlResult<Lifted> {
        let rows = self.lift(beneath_projections(query))?.unranked()?;
        let input = with_subquery(input, SubqueryKind::Exists, rows.held.clone());
        let only = match &rows.finish.filter[..] {
            [] if rows.finish.folds.is_empty() => return Ok(input),
            [test] if rows.finish.folds.is_empty() => self.as_test(test),
            _ => None,
        };
        let (mut both, comparison, bound) = match only.filter(|it| !self.moves(it.1)) {
            Some((comparison, value, at)) => {
                let query = extreme(rows.held.clone(), value.clone(), is_lower_bound(comparison));
                (with_subquery(input, SubqueryKind::Scalar, query), comparison, self.bound(at))
            }
            None => {
                let count = self.aggregate(rows, &[], &[count_all()])?;
                (
                    self.join((JoinKind::Inner, true), input, count, &Expr::TRUE)?,
                    Comparison::Gt,
                    int(0),
                )
            }
        };
        let outputs = &mut both.finish.outputs;
        let (value, may_exist) = outputs.pop().zip(outputs.pop()).expect("both were just added");
        outputs.push(Expr::And(vec![may_exist, Expr::compare(comparison, value, bound)]));
        Ok(both)
    }
}

fn with_subquery(mut input: Lifted, kind: SubqueryKind, query: Rel) -> Lifted {
    input.finish.outputs.push(Expr::Column(input.held.width()));
    input.with_held(|input| Rel::Subquery { kind, input, query: Box::new(query) })
}

/// The greatest or the least of some times.
fn extreme(rows: Rel, argument: Expr, is_greatest: bool) -> Rel {
    let function = if is_greatest { AggregateFunction::Max } else { AggregateFunction::Min };
    let extreme = Aggregate { function, argument, argument_type: Type::Timestamptz, ..count_all() };
    Rel::Aggregate { input: Box::new(rows), groups: Vec::new(), aggregates: vec![extreme] }
}

/// `rel` without the operators at its top that cannot change whether it has a row.
fn beneath_projections(rel: &Rel) -> &Rel {
    match rel {
        Rel::Project { input, .. } | Rel::Sort { input, .. } => beneath_projections(input),
        Rel::Limit { input, limit: Some(Expr::Const(limit)), offset: None }
            if limit.as_int() >= Some(1) =>
        {
            beneath_projections(input)
        }
        _ => rel,
    }
}

/// The columns of a join's right side that `on` gives one value for each left row.
fn equated(on: &Expr, left: usize, right: usize) -> Vec<usize> {
    let own: Vars = (left..left + right).collect();
    let column = |term: &Expr| match binding(term, &own)? {
        (Expr::Column(column), _) => Some(column - left),
        _ => None,
    };
    on.clone().into_conjuncts().iter().filter_map(column).collect()
}
