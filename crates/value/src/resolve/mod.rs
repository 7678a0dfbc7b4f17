//! What the binder asks: which overload a name means, and how one type becomes another.
//!
//! The rules are those of the chapter "Type Conversion" in PostgreSQL's manual.

mod overloads;
pub mod postgres;

use self::overloads::Recipe;
pub use self::overloads::computed_names;
use self::postgres::Kind;
use crate::{
    AmbientCall, CatalogCall, Expr, Function, SqlError, SqlResult, SqlState, Type, Value,
    cast as casts,
};

/// Where a cast happens. Each allows all that the one before it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// A chosen overload. [`cast`] each argument to its type in `args`, implicitly, then `build`.
#[derive(Clone, Debug)]
pub struct Signature {
    /// Never `Unknown`, so this is also how a parameter gets its type.
    pub args: Vec<Type>,
    pub result: Type,
    /// `generate_series` and `unnest`: the expression is an array of `result`, one for each row.
    pub returns_set: bool,
    recipe: Recipe,
}

impl Signature {
    pub fn build(&self, args: Vec<Expr>) -> Expr {
        assert_eq!(
            args.len(),
            self.args.len(),
            "a call has the arguments that it was resolved with"
        );
        self.recipe.build(args, self)
    }
}

/// An operator by the parser's name (`+`, `<>`, `||`, `~~` for LIKE, `!~~*`, `->>`); a prefix
/// operator has no `left`. Comparisons build `Expr::Compare`; for `ANY`, `IS DISTINCT FROM` and
/// `NULLIF`, take the `args` of the comparison and build the node yourself.
pub fn operator(name: &str, left: Option<Type>, right: Type) -> SqlResult<Signature> {
    let args: Vec<_> = left.into_iter().chain([right]).collect();
    let mut candidates = overloads::operators(name, &args);
    // Next to a known type, an unknown one is first tried as the same.
    if let [Type::Unknown, known] | [known, Type::Unknown] = args[..]
        && let Some(at) = candidates.iter().position(|candidate| candidate.args == [known, known])
    {
        return Ok(candidates.swap_remove(at));
    }
    choose(candidates, &args).map_err(|state| {
        let is_absent = state == SqlState::UNDEFINED_FUNCTION;
        let problem = if is_absent { "does not exist" } else { "is not unique" };
        let left = left.map(|left| format!("{left} ")).unwrap_or_default();
        if is_absent && postgres::can_call(Kind::Operator, name, &args) {
            return SqlError::unsupported(format_args!("the operator {left}{name} {right}"));
        }
        SqlError::new(state, format!("operator {problem}: {left}{name} {right}"))
            .with_hint(CAST_HINT)
    })
}

/// A scalar function by unqualified name. The keyword functions are here too, with no arguments:
/// `current_date`, `current_timestamp`, `localtimestamp`, `localtime`, `current_user`,
/// `session_user`, `current_catalog`, `current_schema`.
pub fn function(name: &str, args: &[Type]) -> SqlResult<Signature> {
    choose(overloads::functions(name, args), args).map_err(|state| {
        let is_absent = state == SqlState::UNDEFINED_FUNCTION;
        let problem = if is_absent { "does not exist" } else { "is not unique" };
        let list = args.iter().map(Type::to_string).collect::<Vec<_>>().join(", ");
        if is_absent && postgres::can_call(Kind::Function, name, args) {
            return SqlError::unsupported(format_args!("the function {name}({list})"));
        }
        SqlError::new(state, format!("function {name}({list}) {problem}")).with_hint(CAST_HINT)
    })
}

/// `value` in a form that is equal to another wherever `=` holds: a `jsonb` without trailing zeros.
pub fn comparable(value: Expr, ty: Type) -> Expr {
    if ty != Type::Jsonb {
        return value;
    }
    Expr::Call(crate::Function::Json(crate::function::JsonOp::TrimScale), vec![value]).fold()
}

const CAST_HINT: &str = "You might need to add explicit type casts.";

/// The preferred type of the category that `ty` is in, which also names the category.
fn category(ty: Type) -> Type {
    match ty {
        _ if ty.is_string() => Type::Text,
        _ if ty.is_integer() => Type::Float8,
        Type::Oid | Type::Reg(_) | Type::Numeric | Type::Float4 => Type::Float8,
        Type::Date | Type::Time | Type::Timestamp => Type::Timestamptz,
        Type::Json => Type::Jsonb,
        Type::Array(_) => Type::Array(crate::Element::Bool),
        _ => ty,
    }
}

fn is_preferred(ty: Type) -> bool {
    matches!(
        ty,
        Type::Text | Type::Float8 | Type::Oid | Type::Timestamptz | Type::Interval | Type::Bool
    )
}

fn keep_best(candidates: &mut Vec<Signature>, score: impl Fn(&[Type]) -> usize) {
    let best = candidates.iter().map(|candidate| score(&candidate.args)).max();
    candidates.retain(|candidate| Some(score(&candidate.args)) == best);
}

fn choose(mut candidates: Vec<Signature>, args: &[Type]) -> Result<Signature, SqlState> {
    let count = |wanted: &[Type], test: &dyn Fn(Type, Type) -> bool| {
        args.iter().zip(wanted).filter(|(arg, wanted)| test(**arg, **wanted)).count()
    };
    let converts = |from, to| can_cast(from, to, Coercion::Implicit);
    candidates.retain(|candidate| {
        candidate.args.len() == args.len() && count(&candidate.args, &converts) == args.len()
    });
    keep_best(&mut candidates, |wanted| count(wanted, &|arg, wanted| arg == wanted));
    keep_best(&mut candidates, |wanted| {
        count(wanted, &|arg, wanted| {
            arg == wanted || (is_preferred(wanted) && category(arg) == category(wanted))
        })
    });
    for at in (0..args.len()).filter(|at| args[*at] == Type::Unknown) {
        keep_best(&mut candidates, |wanted| wanted[at].is_string().into());
        if candidates
            .windows(2)
            .all(|pair| category(pair[0].args[at]) == category(pair[1].args[at]))
        {
            keep_best(&mut candidates, |wanted| is_preferred(wanted[at]).into());
        }
    }
    let mut known = args.iter().filter(|arg| **arg != Type::Unknown);
    if let Some(&first) = known.next()
        && known.all(|arg| *arg == first)
    {
        keep_best(&mut candidates, |wanted| {
            wanted.iter().all(|wanted| converts(first, *wanted)).into()
        });
    }
    match candidates.len() {
        0 => Err(SqlState::UNDEFINED_FUNCTION),
        1 => Ok(candidates.remove(0)),
        _ => Err(SqlState::AMBIGUOUS_FUNCTION),
    }
}

/// The type of `CASE`, `COALESCE`, `UNION`, `VALUES`, `ARRAY`...; `construct` names it in errors.
/// Text if all are unknown.
pub fn common_type(construct: &str, types: &[Type]) -> SqlResult<Type> {
    let converts = |from, to| can_cast(from, to, Coercion::Implicit);
    let mut known = types.iter().copied().filter(|ty| *ty != Type::Unknown);
    let mut common = known.next().unwrap_or(Type::Text);
    for ty in known {
        if category(ty) != category(common) {
            let message = format!("{construct} types {common} and {ty} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if !is_preferred(common) && converts(common, ty) && !converts(ty, common) {
            common = ty;
        }
    }
    match types.iter().find(|ty| !converts(**ty, common)) {
        Some(ty) => Err(SqlError::new(
            SqlState::CANNOT_COERCE,
            format!("{construct} could not convert type {ty} to {common}"),
        )),
        None => Ok(common),
    }
}

pub fn can_cast(from: Type, to: Type, coercion: Coercion) -> bool {
    casts::coercion(from, to).is_some_and(|needed| needed <= coercion)
}

/// `input` as `to` with `modifier` (or -1). Constants are converted at once, and a cast that cannot
/// change a value is left out. An `Unknown` parameter is taken to be of type `to`: record that.
/// An `Unknown` literal is `Expr::Const` of `Text` or `Null`.
pub fn cast(
    input: Expr,
    from: Type,
    to: Type,
    modifier: i32,
    coercion: Coercion,
) -> SqlResult<Expr> {
    let explicit = coercion == Coercion::Explicit;
    if !can_cast(from, to, Coercion::Explicit) && postgres::can_convert(from, to) {
        return Err(SqlError::unsupported(format_args!("a cast from {from} to {to}")));
    }
    if !can_cast(from, to, coercion) {
        let state = if explicit { SqlState::CANNOT_COERCE } else { SqlState::DATATYPE_MISMATCH };
        return Err(SqlError::new(state, format!("cannot cast type {from} to {to}")));
    }
    let from = if from == Type::Unknown && matches!(input, Expr::Param(_)) { to } else { from };
    if let Some(call) = name_conversion(from, to) {
        let named = Expr::Call(Function::Ambient(AmbientCall::Catalog(call)), vec![input]);
        return if to.is_string() {
            cast(named, Type::Text, to, modifier, coercion)
        } else {
            Ok(named)
        };
    }
    Ok(match input {
        _ if modifier < 0 && casts::is_identity(from, to) => input,
        Expr::Const(value) => Expr::Const(casts::apply(value, from, to, modifier, explicit)?),
        // Without a modifier the context makes no difference, and equal expressions should look it.
        _ => Expr::Cast {
            input: Box::new(input),
            from,
            to,
            modifier,
            explicit: explicit && modifier >= 0,
        },
    })
}

/// Only the catalog can turn a name into an oid, or back.
fn name_conversion(from: Type, to: Type) -> Option<CatalogCall> {
    match (from, to) {
        (_, Type::Reg(named)) if from.is_string() || from == Type::Unknown => {
            Some(CatalogCall::Lookup(named))
        }
        (Type::Reg(named), _) if to.is_string() => Some(CatalogCall::NameOf(named)),
        _ => None,
    }
}

/// A numeric literal: `integer` or `bigint` if it fits, else `numeric`.
pub fn number(literal: &str) -> SqlResult<(Value, Type)> {
    crate::meter::spend(0)?;
    Ok(match literal.parse::<i64>() {
        Ok(value) if i32::try_from(value).is_ok() => (Value::Int(value), Type::Int4),
        Ok(value) => (Value::Int(value), Type::Int8),
        Err(_) => (Value::Numeric(literal.parse()?), Type::Numeric),
    })
}
