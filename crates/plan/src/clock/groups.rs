//! Lifts comparisons with bounds through an aggregate.
//!
//! Each group is held as arrays of its *parts*, which a reader filters and [folds](Fold). All the rows on one side
//! of a span are one part, with its totals, and so are those of each time within it. An aggregate that cannot be
//! put together from totals makes each row a part.
//!
//! Invariant: all the rows of a part compare alike with any bound within its span.

use tributary_schema::{Aggregate, AggregateFunction, Finish, Fold, Rel};
use tributary_value::{Comparison, Expr, SqlResult};

use super::keys::decides;
use super::lift::{Lifted, Lifter, require};
use super::padding::ignores_padding;
use crate::logic::{inputs_of, map_aggregate, map_order, position_in, when};
use crate::stages::{count_all, int, merged, partials};

/// The parts of some groups, while it is being worked out what they have to hold.
#[derive(Default)]
struct Parts {
    /// What all the rows of a part have in common.
    values: Vec<Expr>,
    totals: Vec<Aggregate>,
    /// Until the last value is known, they read the totals as the columns from [`TOTALS`] on.
    folds: Vec<Fold>,
}

const TOTALS: usize = usize::MAX / 2;

fn counts_distinct(aggregate: &Aggregate) -> bool {
    aggregate.distinct && aggregate.function == AggregateFunction::Count
}

fn conditions_of(aggregate: &Aggregate) -> Vec<Expr> {
    aggregate.filter.clone().map_or(Vec::new(), Expr::into_conjuncts)
}

impl Lifter<'_> {
    pub fn aggregate(
        &mut self,
        mut input: Lifted,
        groups: &[Expr],
        aggregates: &[Aggregate],
    ) -> SqlResult<Lifted> {
        let mut keys: Vec<_> = groups.iter().map(|group| input.place(group)).collect();
        let placed = aggregates.iter().map(|it| map_aggregate(it, |expr| input.place(expr)));
        let ignores_all = |it| input.spare_padding.iter().all(|on| ignores_padding(&it, on));
        require(
            placed.clone().all(ignores_all),
            "an aggregate takes in the rows that a LEFT JOIN pads on its account",
        )?;
        let aggregates: Vec<_> = placed.map(|it| self.with_case_as_filter(it)).collect();
        self.check_aggregate(&input, &keys, &aggregates)?;

        let mut of_rows = std::mem::take(&mut input.finish.filter);
        let mut filter: Vec<_> =
            of_rows.extract_if(.., |it| self.keeps_groups_whole(it, &input.held, &keys)).collect();
        filter.iter_mut().for_each(|condition| self.carry(condition, &mut keys));
        let mut outputs: Vec<_> = (0..groups.len()).map(Expr::Column).collect();
        let (held, folds);
        if of_rows.is_empty() && !aggregates.iter().flat_map(inputs_of).any(|it| self.moves(it)) {
            outputs.extend((keys.len()..).take(aggregates.len()).map(Expr::Column));
            held = Rel::Aggregate { input: Box::new(input.held), groups: keys, aggregates };
            folds = Vec::new();
        } else {
            let mut parts = Parts::default();
            let has_totals = aggregates.iter().all(|it| self.has_totals(it));
            for aggregate in aggregates {
                let conditions = [of_rows.clone(), conditions_of(&aggregate)].concat();
                outputs.push(match has_totals && !counts_distinct(&aggregate) {
                    true => self.fold_totals(&mut parts, aggregate, conditions),
                    false => self.fold_values(&mut parts, aggregate, conditions),
                });
            }
            if !groups.is_empty() && !of_rows.is_empty() {
                let passing = self.fold_values(&mut parts, count_all(), of_rows);
                filter.push(Expr::compare(Comparison::Gt, passing, int(0)));
            }
            (held, folds) = parts.gather(input.held, keys, has_totals);
        }
        let finish = Finish { folds, filter, outputs, ..Finish::default() };
        Ok(Lifted { finish, ..Lifted::of(held) })
    }

    fn check_aggregate(&self, input: &Lifted, keys: &[Expr], all: &[Aggregate]) -> SqlResult<()> {
        require(!keys.iter().any(|it| self.moves(it)), "rows are grouped by it")?;
        require(input.finish.folds.is_empty(), "it is within an aggregate of an aggregate")?;
        let mut tests = input.finish.filter.iter().chain(all.iter().flat_map(inputs_of));
        let is_nested = |it: &Expr| {
            self.as_test(it)
                .is_some_and(|(_, time, _)| self.moves(time) || time.is_row_independent())
        };
        require(
            !tests.any(|it| it.contains(&is_nested)),
            "an aggregate compares it with something other than a row's time",
        )
    }

    /// `count(CASE WHEN c THEN x END)` is `count(x) FILTER (WHERE c)`, and so for all that skip nulls.
    fn with_case_as_filter(&self, mut aggregate: Aggregate) -> Aggregate {
        if let Expr::Case { arms, otherwise } = &aggregate.argument
            && let [(condition, value)] = &arms[..]
            && **otherwise == Expr::NULL
            && self.moves(condition)
            && aggregate.function != AggregateFunction::Array
        {
            let filter = Expr::all(aggregate.filter.iter().chain([condition]).cloned());
            (aggregate.argument, aggregate.filter) = (value.clone(), Some(filter));
        }
        aggregate
    }

    /// Whether a condition holds for all of a group's rows or for none, so that it can wait.
    fn keeps_groups_whole(&self, condition: &Expr, rows: &Rel, keys: &[Expr]) -> bool {
        let plain = keys.iter().filter(|key| matches!(key, Expr::Column(_)));
        let known: Vec<_> = plain.flat_map(Expr::columns).collect();
        !keys.is_empty()
            && condition.columns().iter().all(|at| decides(self.catalog, rows, &known, *at))
    }

    /// The different comparisons with bounds in `expr`.
    fn tests_in(&self, expr: &Expr) -> Vec<Expr> {
        let mut tests = Vec::new();
        expr.visit(&mut |node| _ = self.as_test(node).map(|_| position_in(&mut tests, node)));
        tests
    }

    /// Whether it needs no more of a part than a few totals, or one value.
    fn has_totals(&self, aggregate: &Aggregate) -> bool {
        match self.tests_in(&aggregate.argument).len() {
            0 if counts_distinct(aggregate) => true,
            tests => tests <= 1 && partials(std::slice::from_ref(aggregate)).is_some(),
        }
    }

    /// An expression of a row, over its part. Times beyond a span all become that span's end.
    fn over_part(&self, mut expr: Expr, parts: &mut Parts) -> Expr {
        expr.visit_mut(&mut |node| {
            let Some((comparison, time, at)) = self.as_test(node) else { return };
            let arms =
                [(Comparison::Lt, false), (Comparison::Gt, true)].map(|(beyond, is_late)| {
                    let end = self.end_of_span(at, is_late);
                    (Expr::compare(beyond, time.clone(), end.clone()), end)
                });
            let time = Expr::Case { arms: arms.into(), otherwise: Box::new(time.clone()) };
            *node = Expr::compare(comparison, time, self.bound(at));
        });
        self.carry(&mut expr, &mut parts.values);
        expr
    }

    /// The value of a new fold. `aggregate` is over a part, and `conditions` are over a row.
    fn fold(&mut self, parts: &mut Parts, aggregate: Aggregate, conditions: Vec<Expr>) -> Expr {
        let filter = conditions.into_iter().map(|it| self.over_part(it, parts)).collect();
        let mut inputs = vec![aggregate.argument.clone()];
        let order = map_order(&aggregate.order, |key| Expr::Column(position_in(&mut inputs, key)));
        let aggregate = Aggregate { argument: Expr::Column(0), filter: None, order, ..aggregate };
        parts.folds.push(Fold { arrays: Vec::new(), filter, inputs, aggregate });
        self.folds += 1;
        self.bound(self.bounds.len() + self.folds - 1)
    }

    fn fold_values(&mut self, parts: &mut Parts, of: Aggregate, conditions: Vec<Expr>) -> Expr {
        let unfiltered = Aggregate { filter: None, ..of };
        let aggregate = map_aggregate(&unfiltered, |it| self.over_part(it.clone(), parts));
        self.fold(parts, aggregate, conditions)
    }

    fn fold_totals(&mut self, parts: &mut Parts, of: Aggregate, conditions: Vec<Expr>) -> Expr {
        let (moving, still): (Vec<_>, Vec<_>) =
            conditions.into_iter().partition(|it| self.moves(it));
        let of = Aggregate { filter: (!still.is_empty()).then(|| Expr::all(still)), ..of };
        let mut partials = partials(std::slice::from_ref(&of)).into_iter().flatten();
        merged(&of, |function, argument_type| {
            let argument = self.total(parts, partials.next().expect("a partial for each merge"));
            let merge = Aggregate { function, argument, argument_type, ..count_all() };
            self.fold(parts, merge, moving.clone())
        })
    }

    /// A part's total. If its argument has a test, the part holds one for either outcome.
    fn total(&self, parts: &mut Parts, partial: Aggregate) -> Expr {
        let mut at_end = |is_lenient| {
            let mut fixed = |node: Expr| self.at_end(&node, is_lenient).unwrap_or(node);
            let argument = partial.argument.clone().transform(&mut fixed);
            parts.totals.push(Aggregate { argument, order: Vec::new(), ..partial.clone() });
            Expr::Column(TOTALS + parts.totals.len() - 1)
        };
        let Some(test) = self.tests_in(&partial.argument).pop() else { return at_end(true) };
        let (if_so, if_not) = (at_end(true), at_end(false));
        when(self.over_part(test, parts), if_so, if_not)
    }
}

impl Parts {
    /// One row for each group of `rows`: its `keys`, and then an array for each column of its parts.
    fn gather(mut self, rows: Rel, keys: Vec<Expr>, has_totals: bool) -> (Rel, Vec<Fold>) {
        let (first, values, input) = (keys.len(), self.values.len(), Box::new(rows));
        let (width, columns) = (values + self.totals.len(), [keys, self.values].concat());
        let input = Box::new(match has_totals {
            true => Rel::Aggregate { input, groups: columns, aggregates: self.totals },
            false => Rel::Project { input, columns },
        });
        for fold in &mut self.folds {
            let array = |at: usize| first + at.checked_sub(TOTALS).map_or(at, |it| values + it);
            // Even a fold that reads nothing of the parts has to know how many there are.
            let mut arrays = vec![Expr::Column(first)];
            for expr in fold.filter.iter_mut().chain(&mut fold.inputs) {
                let own = |at| position_in(&mut arrays, &Expr::Column(array(at)));
                *expr = expr.clone().map_columns(own);
            }
            fold.arrays = arrays;
        }
        // The arrays line up, because one operator makes them all from the same rows in the same order.
        let array =
            |argument| Aggregate { function: AggregateFunction::Array, argument, ..count_all() };
        let arguments = (first..first + width).map(Expr::Column);
        let (groups, aggregates) =
            ((0..first).map(Expr::Column).collect(), arguments.map(array).collect());
        (Rel::Aggregate { input, groups, aggregates }, self.folds)
    }
}
