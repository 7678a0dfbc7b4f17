//! Typed expressions, the names of types, and coercions, which are also what types a parameter.

use tributary_schema::{Catalog, Column, Rel};
use tributary_value::resolve::postgres::{self, Kind};
use tributary_value::resolve::{self, Coercion, Signature};
use tributary_value::{Enum, Expr, SqlResult, Type};

use super::Binder;
use super::scope::Output;
use super::wording::Origin;
use crate::ast::{self, Node, pg};
use crate::build;
use crate::error::{At, bail, error, refuse, unsupported};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Typed {
    pub expr: Expr,
    pub ty: Type,
    pub modifier: i32,
    pub origin: Origin,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Typed {
        Typed::modified(expr, ty, -1)
    }

    pub fn modified(expr: Expr, ty: Type, modifier: i32) -> Typed {
        Typed { expr, ty, modifier, origin: Origin::Elsewhere }
    }

    pub fn boolean(expr: Expr) -> Typed {
        Typed::new(expr, Type::Bool)
    }
}

/// The type and its modifier.
pub(crate) fn type_named(name: &pg::TypeName, catalog: &Catalog) -> SqlResult<(Type, i32)> {
    refuse(&[(name.setof, "SETOF"), (name.pct_type, "%TYPE")])?;
    let ty = find_type(&name.names, catalog).at(name.location)?;
    let numbers = name.typmods.iter().map(|node| ast::word(node)?.parse().ok());
    let Some(numbers) = numbers.collect::<Option<Vec<i32>>>() else {
        bail!(SYNTAX_ERROR, "type modifiers must be simple constants");
    };
    let modifier = ty.modifier(&numbers).at(name.location)?;
    Ok((if name.array_bounds.is_empty() { ty } else { array_of(ty)? }, modifier))
}

/// A built-in type hides an enum of its name, unless that is qualified.
fn find_type(names: &[Node], catalog: &Catalog) -> SqlResult<Type> {
    let defined = |text: &str| match catalog.enum_named(text) {
        Some(definition) => Ok(definition.ty()),
        None => Err(error!(UNDEFINED_OBJECT, "type \"{text}\" does not exist")),
    };
    if let ["public", text] = ast::names(names)[..] {
        return defined(text);
    }
    let text = ast::builtin_name(names)?;
    match Type::from_name(text) {
        Some(ty) => Ok(ty),
        // The catalogs give functions by name, and know none by oid.
        None if text == "regproc" => Ok(Type::Name),
        None if postgres::has(Kind::Type, text) => unsupported(format_args!("the type {text}")),
        None => defined(text),
    }
}

pub(super) fn array_of(element: Type) -> SqlResult<Type> {
    element.array().map_or_else(|| unsupported(format_args!("an array of {element}")), Ok)
}

/// Grouping needs equality, which `json` lacks.
pub(crate) fn check_equality(ty: Type) -> SqlResult<()> {
    if matches!(ty.element().unwrap_or(ty), Type::Json | Type::Void) {
        bail!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {ty}");
    }
    Ok(())
}

/// Keys tell the `jsonb`s 1.0 and 1.00 apart, which are equal.
pub(super) fn check_not_jsonb(ty: Type, construct: &str) -> SqlResult<()> {
    if ty.element().unwrap_or(ty) == Type::Jsonb {
        let error = error!(NOT_SUPPORTED, "{construct} on {ty} is not supported");
        return Err(error.with_hint("Use ->> or a cast to text."));
    }
    Ok(())
}

/// For the functions and operators that compare the elements of an array.
pub(super) fn check_elements(name: &str, signature: &Signature) -> SqlResult<()> {
    match (name, signature.args.first().and_then(|ty| ty.element())) {
        ("@>" | "<@" | "&&" | "array_position" | "array_remove", Some(element)) => {
            check_equality(element)?;
            check_not_jsonb(signature.args[0], name)
        }
        _ => Ok(()),
    }
}

/// The distinct values of `row`, whose first columns have these types.
pub(super) fn distinct_rows(input: Rel, row: Vec<Expr>, types: &[Type]) -> SqlResult<Rel> {
    let mut arrays = types.iter().filter(|ty| ty.element().is_some());
    arrays.try_for_each(|ty| check_not_jsonb(*ty, "DISTINCT or UNION"))?;
    if !types.contains(&Type::Jsonb) {
        return Ok(build::distinct(input, row));
    }
    let on = types.iter().enumerate().map(|(i, ty)| resolve::comparable(Expr::Column(i), *ty));
    Ok(Rel::DistinctOn { input: Box::new(build::project(input, row)), on: on.collect() })
}

pub(super) fn check_order(ty: Type) -> SqlResult<()> {
    check_equality(ty)?;
    if ty.is_ordered() { Ok(()) } else { unsupported(format_args!("ordering by {ty}")) }
}

/// The type that all of `values` can take, and their modifier if they agree on both.
pub(super) fn common<'a>(
    construct: &str,
    values: impl Iterator<Item = &'a Typed> + Clone,
) -> SqlResult<(Type, i32)> {
    let types: Vec<_> = values.clone().map(|value| value.ty).collect();
    let ty = resolve::common_type(construct, &types)?;
    let modifier = values.clone().next().map_or(-1, |first| first.modifier);
    let agreed = values.into_iter().all(|value| (value.ty, value.modifier) == (ty, modifier));
    Ok((ty, if agreed { modifier } else { -1 }))
}

impl Binder<'_> {
    pub(super) fn cast(
        &mut self,
        value: Typed,
        (to, modifier): (Type, i32),
        coercion: Coercion,
    ) -> SqlResult<Expr> {
        self.record_literal(&value, to);
        // A client gives a `regclass` by its name.
        if let (Type::Unknown, Type::Reg(_)) = (value.ty, to) {
            let name = self.coerce(value, Type::Text)?;
            return resolve::cast(name, Type::Text, to, modifier, Coercion::Explicit);
        }
        if let (Type::Unknown, Expr::Param(index), Some(params)) =
            (value.ty, &value.expr, &mut self.params)
        {
            let known = std::mem::replace(&mut params[*index], to);
            if known != Type::Unknown && known != to {
                let number = index + 1;
                let error = error!(
                    AMBIGUOUS_PARAMETER,
                    "inconsistent types deduced for parameter ${number}"
                );
                return Err(error.with_detail(format!("{known} versus {to}")));
            }
        }
        if value.ty == to && (modifier < 0 || modifier == value.modifier) {
            return Ok(self.recast(value, coercion));
        }
        let is_param = value.ty == Type::Unknown && matches!(value.expr, Expr::Param(_));
        match self.catalog.enum_of(to) {
            Some(definition) if !is_param && resolve::can_cast(value.ty, to, coercion) => {
                self.enumerate(value, to, definition)
            }
            _ => self.convert(value.expr, value.ty, (to, modifier), coercion),
        }
    }

    /// A string as an enum, or as an array of one.
    fn enumerate(&mut self, value: Typed, to: Type, definition: &Enum) -> SqlResult<Expr> {
        let text = if to.element().is_some() { array_of(Type::Text)? } else { Type::Text };
        match self.cast(value, (text, -1), Coercion::Explicit)? {
            Expr::Const(labels) => definition.value(&labels).map(Expr::Const),
            // It would not learn of new labels.
            _ if self.params.is_none() => unsupported("a cast to an enum in a definition"),
            labels => {
                self.charge(definition.labels.len())?;
                Ok(definition.cast(labels))
            }
        }
    }

    pub(super) fn coerce(&mut self, value: Typed, to: Type) -> SqlResult<Expr> {
        self.cast(value, (to, -1), Coercion::Implicit)
    }

    pub(super) fn coerce_in_place(&mut self, value: &mut Typed, to: Type) -> SqlResult<()> {
        if value.ty != to {
            let old = std::mem::replace(value, Typed::new(Expr::NULL, to));
            value.expr = self.coerce(old, to)?;
        }
        Ok(())
    }

    /// What nothing else gave a type is text.
    pub(super) fn resolve_unknown(&mut self, value: &mut Typed) -> SqlResult<()> {
        if value.ty == Type::Unknown { self.coerce_in_place(value, Type::Text) } else { Ok(()) }
    }

    pub(super) fn resolve_unknowns(&mut self, outputs: &mut [Output]) -> SqlResult<()> {
        outputs.iter_mut().try_for_each(|output| self.resolve_unknown(&mut output.value))
    }

    /// Brings `values` to their common type, which `combine` keeps.
    pub(super) fn unify(
        &mut self,
        construct: &str,
        values: Vec<Typed>,
        combine: impl FnOnce(Vec<Expr>) -> Expr,
    ) -> SqlResult<Typed> {
        let (ty, modifier) = common(construct, values.iter())?;
        let exprs = values.into_iter().map(|value| self.coerce(value, ty));
        Ok(Typed::modified(combine(exprs.collect::<SqlResult<_>>()?), ty, modifier))
    }

    pub(super) fn arguments(
        &mut self,
        signature: &Signature,
        args: Vec<Typed>,
    ) -> SqlResult<Vec<Expr>> {
        args.into_iter().zip(&signature.args).map(|(arg, ty)| self.coerce(arg, *ty)).collect()
    }

    /// The argument of a construct that takes one type, such as `WHERE` or `LIMIT`.
    pub(super) fn expect(&mut self, value: Typed, ty: Type, construct: &str) -> SqlResult<Expr> {
        if value.ty != Type::Unknown && !resolve::can_cast(value.ty, ty, Coercion::Assignment) {
            bail!(
                DATATYPE_MISMATCH,
                "argument of {construct} must be type {ty}, not type {}",
                value.ty
            );
        }
        self.cast(value, (ty, -1), Coercion::Assignment)
    }

    pub(super) fn boolean(&mut self, node: &Node, construct: &str) -> SqlResult<Expr> {
        let value = self.expr(node)?;
        self.expect(value, Type::Bool, construct).at(ast::location(node))
    }

    /// `value` as it is stored in `column`.
    pub(super) fn assign(&mut self, value: Typed, column: &Column) -> SqlResult<Expr> {
        let (name, from, to) = (&column.name, value.ty, column.ty);
        if from != Type::Unknown && !resolve::can_cast(from, to, Coercion::Assignment) {
            let error = error!(
                DATATYPE_MISMATCH,
                "column \"{name}\" is of type {to} but expression is of type {from}"
            );
            return Err(error.with_hint("You will need to rewrite or cast the expression."));
        }
        self.cast(value, (to, column.modifier), Coercion::Assignment)
    }

    pub(super) fn assigned(&mut self, node: &Node, column: &Column) -> SqlResult<Expr> {
        let value = self.collated(node)?;
        self.assign(value, column).at(ast::location(node))
    }
}
