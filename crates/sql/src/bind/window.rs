//! Calls of window functions. Each reads a placeholder, until its window is put on top of the rows that
//! `WHERE`, `GROUP BY` and `HAVING` leave.
//!
//! Invariant: calls with one partition and order share one operator, and so see ties in one order.

use tributary_schema::{Over, Rel, WindowCall, WindowFunction as F};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, SqlResult, Type, Value};

use super::function::is_aggregate;
use super::scope::Clause;
use super::subquery::{Stage, WINDOWS};
use super::total::is_total;
use super::types::Typed;
use super::{Binder, check_depth, check_list};
use crate::ast::pg;
use crate::error::{bail, refuse};
use crate::needs::Feature;

/// The function of that name, if it can only be called with `OVER`.
pub(super) fn window_function(name: &str) -> Option<F> {
    Some(match name {
        "row_number" => F::RowNumber,
        "rank" => F::Rank,
        "dense_rank" => F::DenseRank,
        "percent_rank" => F::PercentRank,
        "cume_dist" => F::CumeDist,
        "ntile" => F::Ntile,
        "lag" => F::Lag,
        "lead" => F::Lead,
        "first_value" => F::FirstValue,
        "last_value" => F::LastValue,
        "nth_value" => F::NthValue,
        _ => return None,
    })
}

/// The types that the arguments are brought to, and that of the result.
fn signature(function: &F, given: &[Type]) -> Option<(Vec<Type>, Type)> {
    let values = Vec::from_iter(given.iter().copied().step_by(2));
    let ty = resolve::common_type("a window function", &values).ok()?;
    let (taken, result) = match (function, given.len()) {
        (F::RowNumber | F::Rank | F::DenseRank, 0) => (Vec::new(), Type::Int8),
        (F::PercentRank | F::CumeDist, 0) => (Vec::new(), Type::Float8),
        (F::Ntile, 1) => (vec![Type::Int4], Type::Int4),
        (F::Lag | F::Lead, 1..=3) | (F::FirstValue | F::LastValue, 1) | (F::NthValue, 2) => {
            (vec![ty, Type::Int4, ty], ty)
        }
        _ => return None,
    };
    let converts = |(from, to): (&Type, &Type)| resolve::can_cast(*from, *to, Coercion::Implicit);
    given.iter().zip(&taken).all(converts).then_some((taken, result))
}

impl Binder<'_> {
    pub(super) fn window(
        &mut self,
        name: &str,
        call: &pg::FuncCall,
        window: &pg::WindowDef,
    ) -> SqlResult<Typed> {
        let clause = self.level().clause;
        if !clause.windows {
            self.check_outside_aggregate()?;
            bail!(WINDOWING_ERROR, "window functions are not allowed in {}", clause.name);
        }
        if is_total(name, call, window) {
            return Ok(self.total());
        }
        refuse(&[
            (call.agg_within_group, "OVER after WITHIN GROUP"),
            (call.agg_distinct, "DISTINCT in a window function"),
            (!call.agg_order.is_empty(), "ORDER BY in the arguments of a window function"),
        ])?;
        let inner = Clause::grouped("the arguments of a window function");
        let (function, arguments, result) =
            self.in_clause(inner, |binder| binder.window_call(name, call))?;
        let window = self.window_of_call(window)?;
        let calls =
            vec![WindowCall { function, arguments, frame: window.frame.unwrap_or_default() }];
        let order = window.order.into_iter().map(|(key, _)| key).collect();
        let (over, known) =
            (Over { partition: window.partition, order, calls }, &mut self.level().windows);
        let index = known.iter().position(|it| *it == over).unwrap_or(known.len());
        known.extend((index == known.len()).then_some(over));
        check_list(known.len())?;
        Ok(Typed::new(result.expr.map_columns(|_| WINDOWS + index), result.ty))
    }

    /// The function, its arguments, and the result over a row of only its value.
    fn window_call(&mut self, name: &str, call: &pg::FuncCall) -> SqlResult<(F, Vec<Expr>, Typed)> {
        if is_aggregate(name) {
            let (aggregate, result) = self.aggregate_call(name, call, name == "count")?;
            return Ok((F::Aggregate(Box::new(aggregate)), Vec::new(), result));
        }
        let args = self.exprs(&call.args)?;
        let given = Vec::from_iter(args.iter().map(|arg| arg.ty));
        let found = window_function(name).and_then(|it| Some((signature(&it, &given)?, it)));
        let Some(((taken, result), function)) = found else {
            self.function(name, args)?;
            bail!(
                WRONG_OBJECT_TYPE,
                "OVER specified, but {name} is not a window function nor an aggregate function"
            );
        };
        refuse(&[(call.agg_filter.is_some(), "FILTER on a window function that is no aggregate")])?;
        if let [value, _, default] = given[..] {
            let is_mixed = value != default && default != Type::Unknown;
            self.note(|notes| notes.add_if(is_mixed, Feature::MixedDefault));
        }
        // PostgreSQL cannot tell the type of a bare literal there.
        self.note(|notes| notes.add_if(given.first() == Some(&Type::Unknown), Feature::LooseTypes));
        let arguments = args.into_iter().zip(taken).map(|(arg, ty)| self.coerce(arg, ty));
        let mut arguments = arguments.collect::<SqlResult<Vec<_>>>()?;
        if matches!(function, F::Lag | F::Lead) {
            let defaults = [Expr::Const(Value::Int(1)), Expr::NULL];
            arguments.extend(defaults.into_iter().skip(arguments.len() - 1));
        }
        Ok((function, arguments, Typed::new(Expr::Column(0), result)))
    }

    /// `windows` has one for each placeholder, with just its call.
    pub(super) fn place_windows(
        &mut self,
        stage: &mut Stage,
        mut windows: Vec<Over>,
    ) -> SqlResult<()> {
        for expr in windows.iter_mut().flat_map(Over::expressions_mut) {
            refuse(&[(expr.is_volatile(), "a volatile function in a window function")])?;
            self.place(stage, expr)?;
        }
        let mut waiting = Vec::from_iter(windows.into_iter().zip(WINDOWS..));
        while let Some((last, _)) = waiting.last() {
            let mut over = Over { calls: Vec::new(), ..last.clone() };
            let is_alike = |(it, _): &mut (Over, usize)| {
                it.partition == over.partition && it.order == over.order
            };
            for (window, placeholder) in waiting.extract_if(.., is_alike) {
                stage.placed.insert(placeholder, stage.rel.width() + over.calls.len());
                over.calls.extend(window.calls);
            }
            stage.wrap(|input| Rel::Window { input: Box::new(input), over });
            check_depth(&stage.rel)?;
        }
        Ok(())
    }
}
