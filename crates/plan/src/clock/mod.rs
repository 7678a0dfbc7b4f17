//! Takes the clock out of a query: first its readings, and then its bounds. [`Clock`] defines both.
//!
//! Invariant: a query is accepted only if each reading changes in steps, or is read only by bounds that
//! [`lift`] can leave to the reader. So no accepted cache needs a new key for each read.

mod groups;
mod keys;
mod lift;
mod padding;

use tributary_schema::{
    Bound, BoundOrigin, Catalog, Clock, Finish, Plan, Query, Rel, Sliding, as_now,
};
use tributary_value::{
    AmbientCall, Comparison, Expr, Function, SqlError, SqlResult, TimeOp, Type, ZoneOp,
};

use self::lift::Lifter;
use crate::access::Sources;
use crate::letters::check_order;
use crate::logic::{Ranked, Vars, position_in};
use crate::lower::lower;
use crate::rivals::may_be_many;
use crate::ties::likely_steps;
use crate::translate::translate;

/// A query whose plans need only be lowered.
pub struct Translated {
    exact: Ranked,
    arguments: usize,
    /// Those of the arguments that may be times.
    times: Vars,
    readings: Vec<Expr>,
    spanned: Option<Spanned>,
}

/// A query with a span in place of each bound.
struct Spanned {
    held: Ranked,
    bounds: Vec<Bound>,
    moving: Vars,
    finish: Finish,
}

impl Translated {
    pub fn of(catalog: &Catalog, query: &Query) -> SqlResult<Self> {
        let (exact, spanned) = Self::parts(catalog, query)?;
        Ok(Self { spanned: spanned?, ..exact })
    }

    /// If `now()` cannot slide, each time is a key of its own.
    pub fn sliding_or_not(catalog: &Catalog, query: &Query) -> SqlResult<Self> {
        let (exact, spanned) = Self::parts(catalog, query)?;
        Ok(Self { spanned: spanned.unwrap_or(None), ..exact })
    }

    /// The query without sliding, and apart from that how it slides, or why it cannot.
    fn parts(catalog: &Catalog, query: &Query) -> SqlResult<(Self, SqlResult<Option<Spanned>>)> {
        let (mut rel, mut readings, params) = (query.rel.clone(), Vec::new(), query.params.len());
        rel.drop_fences();
        check_order(&mut rel, None);
        rel.each_expression_mut(0, &mut |expr, _| take_readings(expr, params, &mut readings));
        let arguments = params + readings.len();
        let exact = translate(catalog, &rel, arguments)?;

        let typed = |types: &[Type]| -> Vars {
            (0..params).filter(|at| types.contains(&query.params[*at])).collect()
        };
        let running: Vars = (params..arguments).filter(|at| runs(&readings[at - params])).collect();
        let pinned = read_outside_bounds(&rel);
        let passed = &typed(&[Type::Timestamp, Type::Timestamptz]) - &pinned;
        let span = |moving: &Vars| match moving.is_empty() {
            true => Ok(None),
            false => Spanned::of(catalog, &rel, (params, arguments), moving).map(Some),
        };
        // A parameter that cannot slide is part of the key, like any other.
        let spanned = match running.is_disjoint(&pinned) {
            true => span(&(&running | &passed)).or_else(|_| span(&running)),
            false => Err(inexact("it is not just compared with a row's value by <, <=, > or >=")),
        };
        let mut times = typed(&[Type::Timestamp, Type::Timestamptz, Type::Date]);
        times.extend(params..arguments);
        Ok((Self { exact, arguments, times, readings, spanned: None }, spanned))
    }

    pub fn lower(self, sources: &mut Sources) -> (Plan, Clock) {
        let Self { exact, arguments, mut times, readings, spanned } = self;
        sources.may_share &= spanned.is_none();
        let plan = lower(sources, exact, arguments, &times);
        let sliding = spanned.map(|Spanned { held, bounds, moving, finish }| {
            let cap = arguments + 2 * bounds.len();
            times.extend(arguments..cap);
            let steps = likely_steps(&held.select.block, &[]);
            let is_lookup = !steps.iter().any(|step| may_be_many(&step.item));
            let (plan, moving) = (lower(sources, held, cap + 1, &times), Vec::from_iter(moving));
            let is_lookup = is_lookup && finish.folds.is_empty();
            Box::new(Sliding { bounds, moving, is_lookup, plan, finish })
        });
        (plan, Clock { readings, sliding })
    }
}

impl Spanned {
    /// Of the `arguments`, the first `params` are the query's own.
    fn of(
        catalog: &Catalog,
        rel: &Rel,
        (params, arguments): (usize, usize),
        moving: &Vars,
    ) -> SqlResult<Self> {
        let (mut rel, mut values) = (rel.clone(), Vec::new());
        rel.each_expression(0, &mut |expr, _| {
            expr.visit(&mut |node| {
                let bound = as_bounded(node).map(|(.., bound)| bound);
                if let Some(bound) = bound.filter(|it| !params_of(it).is_disjoint(moving)) {
                    position_in(&mut values, bound);
                }
            });
        });
        let bound = |value: &Expr| {
            let is_clock = params_of(value).intersection(moving).any(|at| *at >= params);
            let origin = if is_clock { BoundOrigin::Clock } else { BoundOrigin::Parameter };
            Bound { value: value.clone(), origin }
        };
        let mut lifter = Lifter::new(catalog, arguments, values.iter().map(bound).collect());
        rel.each_expression_mut(0, &mut |expr, _| {
            expr.visit_mut(&mut |node| {
                if let Some((comparison, value, bound)) = as_bounded(node)
                    && let Some(at) = values.iter().position(|it| it == bound)
                {
                    *node = Expr::compare(comparison, value.clone(), lifter.bound(at));
                }
            });
        });
        let (held, finish) = lifter.split(&rel)?;
        let held = translate(catalog, &held, arguments + 2 * values.len() + 1)?;
        Ok(Self { held, bounds: lifter.bounds, moving: moving.clone(), finish })
    }
}

fn inexact(why: &str) -> SqlError {
    SqlError::unsupported("caching this use of now() without a clock_tick")
        .with_detail(format!("It cannot be kept exact, because {why}."))
        .with_hint(
            "Write it as in created > now() - interval '1 day', or let now() be up to a minute old \
             with CREATE CACHE name WITH (clock_tick = '1 min') AS ...",
        )
}

/// Makes a parameter, from `first` on, of each largest part that has `now()` and reads no row.
fn take_readings(expr: &mut Expr, first: usize, readings: &mut Vec<Expr>) {
    if !expr.contains(&|it| as_now(it).is_some()) {
        return;
    }
    if expr.is_row_independent() && !expr.calls(|call| call != AmbientCall::Now) {
        *expr = Expr::Param(first + position_in(readings, expr));
    }
    expr.children_mut().into_iter().for_each(|child| take_readings(child, first, readings));
}

/// Whether a reading may change more often than once a minute.
fn runs(reading: &Expr) -> bool {
    const COARSE: [&str; 12] = [
        "min", "hour", "day", "dow", "doy", "iso", "week", "mon", "quarter", "year", "dec", "cent",
    ];
    let is_coarse = |unit: &Expr| {
        let unit = unit.as_const().and_then(|it| it.as_str()).map(str::to_ascii_lowercase);
        unit.is_some_and(|unit| COARSE.iter().any(|it| unit.starts_with(it)))
    };
    match reading {
        _ if let Some(tick) = as_now(reading) => tick.is_empty(),
        Expr::Cast { to: Type::Date, .. } | Expr::Compare(..) => false,
        Expr::Call(
            Function::Time(TimeOp::Truncate | TimeOp::Extract | TimeOp::Part)
            | Function::Zone(ZoneOp::Truncate),
            args,
        ) if args.iter().any(is_coarse) => false,
        _ => reading.children().into_iter().any(runs),
    }
}

/// An inequality of a row's value with something that reads no row, in that order.
fn as_bounded(expr: &Expr) -> Option<(Comparison, &Expr, &Expr)> {
    let Expr::Compare(comparison, left, right) = expr else { return None };
    match (comparison, left.is_row_independent(), right.is_row_independent()) {
        (Comparison::Eq | Comparison::Ne, ..) => None,
        (_, false, true) => Some((*comparison, left, right)),
        (_, true, false) => Some((comparison.flipped(), right, left)),
        _ => None,
    }
}

fn params_of(expr: &Expr) -> Vars {
    let mut params = Vars::new();
    expr.visit(&mut |node| {
        params.extend(if let Expr::Param(at) = node { Some(*at) } else { None })
    });
    params
}

/// The arguments that have some other use than as a bound.
fn read_outside_bounds(rel: &Rel) -> Vars {
    fn gather(expr: &Expr, read: &mut Vars) {
        match (expr, as_bounded(expr)) {
            (Expr::Param(at), _) => _ = read.insert(*at),
            (_, Some((_, value, _))) => gather(value, read),
            _ => expr.children().into_iter().for_each(|child| gather(child, read)),
        }
    }
    let mut read = Vars::new();
    rel.each_expression(0, &mut |expr, _| gather(expr, &mut read));
    read
}
