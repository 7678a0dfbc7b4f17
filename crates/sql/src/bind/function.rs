//! Calls: of scalar functions, of those that return sets, and of aggregates.

use std::collections::BTreeSet;

use tributary_schema::{
    Aggregate, AggregateFunction as Agg, Rel, SortKey, no_relation, public_name,
};
use tributary_value::resolve::{self, Coercion};
use tributary_value::{
    AmbientCall, CatalogCall, Expr, Function, Named, SqlResult, SqlState, Type, Value,
};

use super::scope::Clause;
use super::select::direction;
use super::statistics::statistic;
use super::subquery::{AGGREGATES, APPENDED, Appended};
use super::types::{Typed, array_of, check_elements, check_equality, check_not_jsonb, check_order};
use super::window::window_function;
use super::{Binder, check_list, json};
use crate::ast::{self, Node, each, pg, required};
use crate::error::{bail, refuse, unsupported};
use crate::reference::{lift, referenced};

/// These take a `regclass` for its oid.
const SIZES: [&str; 4] =
    ["pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size"];

pub(super) const AGGREGATES_HERE: &[&str] = &[
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "bool_and",
    "every",
    "bool_or",
    "array_agg",
    "string_agg",
];

const IN_AGGREGATE: Clause = Clause::row("the arguments of an aggregate");

pub(super) fn is_aggregate(name: &str) -> bool {
    AGGREGATES_HERE.contains(&name) || json::AGGREGATES.contains(&name) || statistic(name).is_some()
}

/// How an aggregate is computed.
pub(super) struct Plan {
    pub function: Agg,
    pub argument: Typed,
    /// Over a row of one column, which is what `function` gives.
    pub result: Typed,
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &pg::FuncCall) -> SqlResult<Typed> {
        let (value, returns_set) = self.call_or_set(call)?;
        if !returns_set {
            return Ok(value);
        }
        self.each_of(value)
    }

    /// Repeats the row for each element of an array.
    pub(super) fn each_of(&mut self, value: Typed) -> SqlResult<Typed> {
        let clause = self.level().clause;
        if !clause.sets {
            bail!(NOT_SUPPORTED, "set-returning functions are not allowed in {}", clause.name);
        }
        let rows = Rel::Unnest { array: lift(value.expr, 1) };
        Ok(Typed { expr: self.append(Appended::new(None, rows))?, ..value })
    }

    /// Also whether it returns a set, in which case its expression is an array of its type.
    pub(super) fn call_or_set(&mut self, call: &pg::FuncCall) -> SqlResult<(Typed, bool)> {
        let name = ast::builtin_name(&call.funcname)?;
        if let Some(window) = &call.over {
            return Ok((self.window(name, call, window)?, false));
        }
        refuse(&[
            (
                call.agg_within_group && !statistic(name).is_some_and(|it| it.is_ordered_set()),
                "WITHIN GROUP",
            ),
            (call.func_variadic, "VARIADIC"),
            (matches!(name, "enum_first" | "enum_last" | "enum_range"), name),
        ])?;
        if window_function(name).is_some() {
            bail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause");
        }
        if is_aggregate(name) {
            return Ok((self.aggregate(name, call, name == "count")?, false));
        }
        if call.agg_star
            || call.agg_distinct
            || call.agg_filter.is_some()
            || !call.agg_order.is_empty()
        {
            let args = self.exprs(&call.args)?;
            self.function(name, args)?;
            bail!(WRONG_OBJECT_TYPE, "{name} is not an aggregate function");
        }
        match (name, &call.args[..]) {
            ("nextval", [sequence]) => {
                Ok((self.sequence_call(AmbientCall::NextVal, sequence)?, false))
            }
            ("currval", [sequence]) => {
                Ok((self.sequence_call(AmbientCall::CurrVal, sequence)?, false))
            }
            ("setval", [sequence, rest @ ..]) if matches!(rest.len(), 1 | 2) => {
                Ok((self.set_value(sequence, rest)?, false))
            }
            (_, args) if json::OF_ROWS.contains(&name) => {
                Ok((self.json_function(name, args)?, false))
            }
            (_, args) => {
                let args = self.exprs(args)?;
                self.function(name, args)
            }
        }
    }

    pub(super) fn function(
        &mut self,
        name: &str,
        mut args: Vec<Typed>,
    ) -> SqlResult<(Typed, bool)> {
        let types: Vec<_> = args.iter().map(|arg| arg.ty).collect();
        let signature = match (resolve::function(name, &types), Type::from_name(name)) {
            // `date(x)` is a cast.
            (Err(error), Some(ty))
                if args.len() == 1 && error.state != SqlState::AMBIGUOUS_FUNCTION =>
            {
                let value = args.remove(0);
                if value.ty == ty {
                    return Ok((value, false));
                }
                let cast = self.cast(self.computed(value), (ty, -1), Coercion::Explicit)?;
                return Ok((Typed::new(cast, ty), false));
            }
            (signature, _) => signature?,
        };
        let is_printed = name != "pg_typeof"
            && !SIZES.contains(&name)
            && signature.args.iter().any(|ty| matches!(ty, Type::Reg(_)));
        refuse(&[(is_printed, "an oid alias as text without a cast")])?;
        check_elements(name, &signature)?;
        self.note_call(name, &signature.args, &args);
        let args = self.arguments(&signature, args)?;
        let expr = self.apply(name, &signature, args)?;
        Ok((Typed::new(expr, signature.result), signature.returns_set))
    }

    fn sequence_call(&mut self, call: AmbientCall, name: &Node) -> SqlResult<Typed> {
        let id = self.sequence_id(name)?;
        Ok(Typed::new(Expr::Call(Function::Ambient(call), vec![id]), Type::Int8))
    }

    fn set_value(&mut self, name: &Node, rest: &[Node]) -> SqlResult<Typed> {
        refuse(&[(!self.selects, "setval outside a SELECT")])?;
        let mut args = vec![self.sequence_id(name)?, Expr::NULL, Expr::TRUE];
        for ((node, ty), arg) in rest.iter().zip([Type::Int8, Type::Bool]).zip(&mut args[1..]) {
            let value = self.expr(node)?;
            *arg = self.coerce(value, ty)?;
        }
        Ok(Typed::new(Expr::Call(Function::Ambient(AmbientCall::SetVal), args), Type::Int8))
    }

    fn sequence_id(&mut self, name: &Node) -> SqlResult<Expr> {
        // A dot in a sequence's name needs no quotes, where that could name nothing else.
        let whole = |text: &str| text.strip_prefix("public.").unwrap_or(text).to_ascii_lowercase();
        let spelled = |text: String| match public_name(&text) {
            None if self.catalog.sequence_named(&whole(&text)).is_some() => {
                crate::quoted(&whole(&text))
            }
            _ => text,
        };
        let text = ast::word(name).map(spelled);
        let Some(text) = text.filter(|text| self.record_sequence(name, text)) else {
            let name = self.expr(name)?;
            let oid = self.coerce(name, Type::Reg(Named::Relation))?;
            return Ok(Expr::Call(
                Function::Ambient(AmbientCall::Catalog(CatalogCall::SequenceId)),
                vec![oid],
            ));
        };
        let name = public_name(&text).ok_or_else(|| no_relation(&text))?;
        let Some(sequence) = self.catalog.sequence_named(&name) else {
            if self.catalog.table_named(&name).is_some() || self.catalog.views.contains_key(&name) {
                bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a sequence");
            }
            return Err(no_relation(&text));
        };
        Ok(Expr::Const(Value::Int(sequence.id.0.into())))
    }

    /// If it `takes_rows`, a row among its arguments stands for its JSON.
    pub(super) fn aggregate(
        &mut self,
        name: &str,
        call: &pg::FuncCall,
        takes_rows: bool,
    ) -> SqlResult<Typed> {
        let (aggregate, result) =
            self.in_clause(IN_AGGREGATE, |binder| binder.aggregate_call(name, call, takes_rows))?;
        let keys = aggregate.order.iter().map(|key| &key.expr);
        let (mut reaches, mut is_volatile) = (BTreeSet::new(), false);
        for input in [&aggregate.argument].into_iter().chain(&aggregate.filter).chain(keys) {
            self.gather_reaches(input, &mut reaches);
            is_volatile |= input.is_volatile();
        }
        if reaches.first().is_some_and(|nearest| *nearest > 0) {
            return unsupported("an aggregate of an outer query's columns");
        }
        let level = self.level();
        if !level.clause.aggregates {
            bail!(GROUPING_ERROR, "aggregate functions are not allowed in {}", level.clause.name);
        }
        // Each volatile one draws for itself, but a key means the one that it repeats.
        let known = level.aggregates.iter().position(|known| *known == aggregate);
        let index = known.filter(|_| !is_volatile || level.clause.is_key).unwrap_or_else(|| {
            level.aggregates.push(aggregate);
            level.aggregates.len() - 1
        });
        check_list(level.aggregates.len())?;
        Ok(Typed::new(result.expr.map_columns(|_| AGGREGATES + index), result.ty))
    }

    /// The aggregate, and the result over a row of only its value.
    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        call: &pg::FuncCall,
        takes_rows: bool,
    ) -> SqlResult<(Aggregate, Typed)> {
        let plan = match statistic(name) {
            Some(function) => return self.statistic(name, function, call),
            None if json::AGGREGATES.contains(&name) => self.json_aggregate(name, call)?,
            None => self.plain_aggregate(name, call, takes_rows)?,
        };
        self.aggregate_parts(plan, call).map(|(aggregate, result, _)| (aggregate, result))
    }

    /// For a call of a window function.
    pub(super) fn check_outside_aggregate(&mut self) -> SqlResult<()> {
        if self.level().clause.name == IN_AGGREGATE.name {
            bail!(GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        Ok(())
    }

    /// Which rows `expr` reads, counted outwards from its own, also by way of its subqueries. An
    /// aggregate belongs to the nearest query whose row it reads.
    fn gather_reaches(&mut self, expr: &Expr, reaches: &mut BTreeSet<usize>) {
        let (appended, mut seen) = (&self.level().appended, BTreeSet::new());
        let mut waiting = vec![(expr.clone(), 0)];
        while let Some((expr, level)) = waiting.pop() {
            expr.visit(&mut |node| match referenced(node) {
                Some((reach, column @ APPENDED..AGGREGATES)) if reach == level => {
                    let query = &appended[column - APPENDED].query;
                    let is_new = seen.insert(column);
                    query.each_expression(1, &mut |it, level| {
                        waiting.extend(is_new.then(|| (it.clone(), level)));
                    });
                }
                Some((reach, _)) => reaches.extend(reach.checked_sub(level)),
                None => {}
            });
        }
    }

    fn plain_aggregate(
        &mut self,
        name: &str,
        call: &pg::FuncCall,
        takes_rows: bool,
    ) -> SqlResult<Plan> {
        let mut args = match takes_rows {
            true => self.aggregated_rows(call)?.into_iter().map(|arg| arg.value).collect(),
            false => self.exprs(&call.args)?,
        };
        if name == "count" && args.is_empty() {
            if !call.agg_star {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "count(*) must be used to call a parameterless aggregate function"
                );
            }
            args.push(Typed::new(Expr::Const(Value::Int(1)), Type::Int4));
        }
        let (function, argument_type, result) = overload(name, &args)?;
        self.note_call(name, &[argument_type], &args);
        let argument = Typed::new(self.coerce(args.swap_remove(0), argument_type)?, argument_type);
        Ok(Plan { function, argument, result: Typed::new(Expr::Column(0), result) })
    }

    /// Also gives the plan's result, and the types of the sort keys.
    pub(super) fn aggregate_parts(
        &mut self,
        plan: Plan,
        call: &pg::FuncCall,
    ) -> SqlResult<(Aggregate, Typed, Vec<Type>)> {
        let Plan { function, argument: Typed { expr: argument, ty: argument_type, .. }, result } =
            plan;
        if call.agg_distinct {
            check_equality(argument_type)?;
            check_not_jsonb(argument_type, "an aggregate with DISTINCT")?;
        }
        let filter =
            call.agg_filter.as_deref().map(|node| self.boolean(node, "FILTER")).transpose()?;
        self.skip_effects(&argument, filter.iter().cloned().map(super::subquery::is_not_true))?;
        let (mut order, mut types) = (Vec::new(), Vec::new());
        for by in each!(SortBy, call.agg_order) {
            let mut key = self.expr(required(&by.node)?)?;
            self.skip_effects(&key.expr, filter.iter().cloned().map(super::subquery::is_not_true))?;
            self.resolve_unknown(&mut key)?;
            check_order(key.ty)?;
            if call.agg_distinct && key.expr != argument {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                );
            }
            types.push(key.ty);
            order.push(SortKey { expr: key.expr, direction: direction(by)? });
        }
        let distinct = call.agg_distinct;
        let argument = self.listed(argument, argument_type, &function, call);
        Ok((
            Aggregate { function, argument, argument_type, distinct, filter, order },
            result,
            types,
        ))
    }
}

/// The function, the type that its argument is brought to, and the type of its result.
fn overload(name: &str, args: &[Typed]) -> SqlResult<(Agg, Type, Type)> {
    use Type::{Bool, Bytea, Float4, Float8, Int2, Int4, Int8, Interval, Numeric, Text, Unknown};
    let types: Vec<_> = args.iter().map(|arg| arg.ty).collect();
    let is_text = |ty: Type| ty.is_string() || ty == Unknown;
    let extreme = if name == "min" { Agg::Min } else { Agg::Max };
    Ok(match (name, &types[..]) {
        ("count", &[ty]) => (Agg::Count, if ty == Unknown { Text } else { ty }, Int8),
        ("sum" | "avg" | "array_agg", [Unknown]) => {
            bail!(AMBIGUOUS_FUNCTION, "function {name}(unknown) is not unique")
        }
        ("sum", &[ty @ (Int2 | Int4)]) => (Agg::Sum, ty, Int8),
        ("sum", &[Int8]) => (Agg::Sum, Int8, Numeric),
        ("sum", &[ty @ (Numeric | Float4 | Float8 | Interval)]) => (Agg::Sum, ty, ty),
        ("avg", &[ty @ (Int2 | Int4 | Int8 | Numeric)]) => (Agg::Avg, ty, Numeric),
        ("avg", [Float4 | Float8]) => (Agg::Avg, Float8, Float8),
        ("avg", [Interval]) => (Agg::Avg, Interval, Interval),
        ("min" | "max", [Unknown | Type::Varchar | Type::Name | Type::Char]) => {
            (extreme, Text, Text)
        }
        ("min" | "max", &[ty]) if ty.is_ordered() && !matches!(ty, Bool | Type::Uuid) => {
            (extreme, ty, ty)
        }
        ("bool_and" | "every", [Bool | Unknown]) => (Agg::BoolAnd, Bool, Bool),
        ("bool_or", [Bool | Unknown]) => (Agg::BoolOr, Bool, Bool),
        ("array_agg", &[ty]) => (Agg::Array, ty, array_of(ty)?),
        ("string_agg", [Bytea, _]) => return unsupported("string_agg of bytea"),
        ("string_agg", &[value, separator]) if is_text(value) && is_text(separator) => {
            let Some(separator) = args[1].expr.as_const() else {
                return unsupported("string_agg with a separator that is not a literal");
            };
            (Agg::String { separator: separator.as_str().unwrap_or("").to_owned() }, Text, Text)
        }
        // No scalar function has an aggregate's name, so this says what is wrong.
        _ => return Err(resolve::function(name, &types).expect_err("it is an aggregate")),
    })
}

/// Has `current_schema` be `public`, for what is evaluated outside any session.
pub(crate) fn assume_default_path(expr: &mut Expr) {
    const SCHEMAS: AmbientCall = AmbientCall::Catalog(CatalogCall::CurrentSchemas);
    let lists = |it: &Expr| matches!(it, Expr::Call(Function::Ambient(SCHEMAS), args) if args[0] == Expr::FALSE);
    let asks = |node: &Expr| matches!(node, Expr::Call(Function::Subscript, args) if lists(&args[0]) && args[1] == Expr::Const(Value::Int(1)));
    if expr.contains(&asks) {
        let public = Expr::Const("public".into());
        *expr =
            expr.clone().transform(&mut |it| if asks(&it) { public.clone() } else { it }).fold();
    }
}
