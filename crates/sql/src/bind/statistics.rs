//! The statistical aggregates: variances, percentiles and the mode.
//!
//! Invariant: a fraction reads no column of its own query, so it is the same for all rows of a group.

use tributary_schema::{Aggregate, AggregateFunction as Agg};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{Expr, SqlResult, Type};

use super::Binder;
use super::function::Plan;
use super::types::{Typed, array_of};
use crate::Feature;
use crate::ast::pg;
use crate::error::{bail, refuse};

/// The aggregate of that name, if it is one of these.
pub(super) fn statistic(name: &str) -> Option<Agg> {
    Some(match name {
        "variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop" => {
            Agg::Spread { of_sample: !name.ends_with("pop"), is_root: name.starts_with("stddev") }
        }
        "percentile_cont" => Agg::PercentileCont,
        "percentile_disc" => Agg::PercentileDisc,
        "mode" => Agg::Mode,
        _ => return None,
    })
}

fn no_overload<T>(name: &str, types: &[Type]) -> SqlResult<T> {
    let types = Vec::from_iter(types.iter().map(Type::to_string)).join(", ");
    bail!(UNDEFINED_FUNCTION, "function {name}({types}) does not exist")
}

impl Binder<'_> {
    pub(super) fn statistic(
        &mut self,
        name: &str,
        function: Agg,
        call: &pg::FuncCall,
    ) -> SqlResult<(Aggregate, Typed)> {
        self.note(|notes| notes.add(Feature::Unsurveyed));
        let mut args = self.exprs(&call.args)?;
        let given = Vec::from_iter(args.iter().map(|arg| arg.ty));
        let is_number = |ty| resolve::can_cast(ty, Type::Float8, Coercion::Implicit);
        let is_set = function.is_ordered_set();
        let taken = match (&function, &given[..]) {
            _ if is_set && !(call.agg_within_group && call.agg_order.len() == 1) => {
                return no_overload(name, &given);
            }
            (Agg::Mode, []) => Type::Bool,
            (Agg::Mode, _) => return no_overload(name, &given),
            (_, &[ty]) if !is_set && (ty.is_integer() || ty == Type::Numeric) => ty,
            (_, &[ty]) if is_number(ty) => Type::Float8,
            (_, &[ty]) if is_set && ty.element().is_some_and(is_number) => array_of(Type::Float8)?,
            _ => return no_overload(name, &given),
        };
        let mut argument = args.pop().unwrap_or(Typed::boolean(Expr::TRUE));
        self.coerce_in_place(&mut argument, taken)?;
        let varies = !argument.expr.columns().is_empty() || argument.expr.is_volatile();
        refuse(&[(
            is_set && varies,
            "a percentile whose fraction is not a constant or a parameter",
        )])?;
        let result =
            Typed::new(Expr::Column(0), if taken.is_float() { taken } else { Type::Numeric });
        let (mut aggregate, mut result, keys) =
            self.aggregate_parts(Plan { function, argument, result }, call)?;
        if is_set {
            result.ty = keys[0];
            if aggregate.function == Agg::PercentileCont && keys[0] != Type::Interval {
                result.ty = match keys[0] {
                    Type::Time => Type::Interval,
                    ty if is_number(ty) => Type::Float8,
                    _ => return no_overload(name, &[given, keys].concat()),
                };
                let key = &mut aggregate.order[0].expr;
                *key = self.coerce(Typed::new(key.clone(), keys[0]), result.ty)?;
            }
            if taken.element().is_some() {
                result.ty = array_of(result.ty)?;
            }
        }
        Ok((aggregate, result))
    }
}
