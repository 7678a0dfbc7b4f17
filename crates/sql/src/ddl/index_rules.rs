//! What PostgreSQL demands of an index, and of the rows under it, whether or not that index is built here.
//!
//! Invariant: if an expression of an index can fail, its table has a check of the index's name that evaluates it.

use tributary_schema::{Check, IndexKey, IndexText, Sql, Table, TableId};
use tributary_value::CatalogCall::{QuoteIdentifier, QuoteLiteral};
use tributary_value::{
    AmbientCall, ArrayOp, Direction, Expr, Function, JsonOp, SqlResult, TextOp, Type,
};

use super::Editor;
use crate::bind::check_equality;
use crate::build;
use crate::definition::{Recorded, Viewpoint, record_index_expression};
use crate::error::{bail, refuse};

pub(super) fn check_immutable(recorded: &Recorded<Expr>) -> SqlResult<()> {
    // Settings say how these are read and written.
    let is_styled = |ty: &Type| {
        matches!(ty, Type::Date | Type::Timestamp | Type::Interval | Type::Enum(_) | Type::Array(_))
    };
    let is_mutable = |node: &Expr| match node {
        Expr::Call(Function::Ambient(AmbientCall::Catalog(QuoteIdentifier | QuoteLiteral)), _) => {
            false
        }
        // A literal such as `'t'::regclass` is a constant in PostgreSQL.
        Expr::Call(Function::Ambient(AmbientCall::Catalog(_)), _) => !node.is_row_independent(),
        Expr::Call(Function::Ambient(_) | Function::Template(_) | Function::Enumerate, _)
        | Expr::Call(Function::Array(ArrayOp::Join), _)
        | Expr::Call(Function::Text(TextOp::Concat | TextOp::ConcatWith), _) => true,
        Expr::Cast { from, to, .. } => {
            from.is_string() && is_styled(to) || is_styled(from) && to.is_string()
        }
        _ => false,
    };
    if recorded.reads_zone || recorded.bound.contains(&is_mutable) {
        bail!(INVALID_OBJECT_DEFINITION, "functions in an index must be marked IMMUTABLE");
    }
    Ok(())
}

/// For a key of type `ty`, with the operator `class` that is written after it.
pub(super) fn check_class(method: &str, class: Option<&str>, ty: Type) -> SqlResult<()> {
    let is_array = ty.element().is_some();
    let families = match ty {
        _ if is_array => vec!["array"],
        Type::Text | Type::Varchar => vec!["text", "varchar", "bpchar"],
        Type::Enum(_) => vec!["enum"],
        Type::Inet => vec!["inet", "cidr"],
        Type::Int4 | Type::Oid => vec!["int4", "oid"],
        _ => vec![ty.name()],
    };
    let (has_default, kinds): (_, &[_]) = match (method, ty) {
        _ if check_equality(ty).is_err() => (false, &[]),
        ("btree" | "hash", _) if ty.is_string() => (true, &["", "_pattern"]),
        ("btree" | "hash", _) | ("spgist", Type::Text | Type::Varchar | Type::Inet) => {
            (true, &[""])
        }
        ("gin", Type::Jsonb) => (true, &["", "_path"]),
        ("gin", _) if is_array => (true, &[""]),
        ("gist", Type::Inet) => (false, &[""]),
        ("brin", Type::Bool | Type::Jsonb | Type::Enum(_) | Type::Array(_)) => (false, &[]),
        ("brin", Type::Inet) => (true, &["_minmax", "_bloom", "_minmax_multi", "_inclusion"]),
        ("brin", _) if ty.is_string() || ty == Type::Bytea => (true, &["_minmax", "_bloom"]),
        ("brin", _) => (true, &["_minmax", "_bloom", "_minmax_multi"]),
        _ => (false, &[]),
    };
    let mut known =
        families.iter().flat_map(|of| kinds.iter().map(move |it| format!("{of}{it}_ops")));
    match class {
        None if !has_default => bail!(
            UNDEFINED_OBJECT,
            "data type {ty} has no default operator class for access method \"{method}\""
        ),
        Some(class) if known.all(|known| known != class) => bail!(
            UNDEFINED_OBJECT,
            "operator class \"{class}\" does not exist for access method \"{method}\" and data type {ty}"
        ),
        _ => Ok(()),
    }
}

pub(super) fn check_method(text: &IndexText) -> SqlResult<()> {
    let (method, keys) = (text.method.as_str(), text.keys());
    let is_ordered = keys.iter().any(|key| key.direction != Direction::ASCENDING);
    let lacks = |what| format!("an index USING {method} with {what}");
    refuse(&[
        (method != "btree" && is_ordered, &lacks("an order")),
        (matches!(method, "hash" | "spgist") && keys.len() > 1, &lacks("several keys")),
        (
            matches!(method, "hash" | "gin" | "brin") && !text.included().is_empty(),
            &lacks("INCLUDE"),
        ),
    ])
}

/// Unlike [`Expr::is_total`], this minds no cost, and knows that a stored document has been parsed before.
fn may_fail(expr: &Expr) -> bool {
    expr.contains(&|node| {
        let mut alone = node.clone();
        let operands = alone.children_mut().into_iter().filter(|it| it.as_const().is_none());
        operands.for_each(|operand| *operand = Expr::Column(0));
        !alone.is_total()
            && !matches!(node, Expr::Call(Function::Json(JsonOp::Get | JsonOp::GetText), _))
    })
}

/// Whether a unique index of `table` may have it: it is total, but for joining a few texts and taking parts of a `jsonb`.
/// A claim's length is checked only once it has been made.
pub(super) fn can_claim(expr: &Expr, table: &Table) -> bool {
    let part = Function::Json(JsonOp::Part { as_text: false });
    let is_part = |args: &[Expr]| match args {
        [Expr::Column(at), Expr::Const(_)] => table.columns[*at].ty == Type::Jsonb,
        [Expr::Call(function, _), Expr::Const(_)] => *function == part,
        _ => false,
    };
    let as_costly = expr.clone().transform(&mut |node| match node {
        Expr::Call(Function::Json(op @ (JsonOp::Get | JsonOp::GetText)), args)
            if is_part(&args) =>
        {
            Expr::Call(Function::Json(JsonOp::Part { as_text: op == JsonOp::GetText }), args)
        }
        Expr::Call(Function::Text(TextOp::Append), sides) => {
            let pieces = |side| if let Expr::Array(pieces) = side { pieces } else { vec![side] };
            Expr::Array(sides.into_iter().flat_map(pieces).collect())
        }
        other => other,
    });
    as_costly.is_total()
}

impl Editor {
    /// Gives the index of this name its check, or a new one, and says whether it needs any.
    pub(super) fn set_check_of_index(&mut self, id: TableId, name: &str) -> SqlResult<bool> {
        let (table, text) = (self.table(id), &self.catalog.texts.indexes[name]);
        let bind = |sql: &Sql| {
            let written = Viewpoint::of(&self.catalog).index_expression(sql, table, name)?;
            SqlResult::Ok(record_index_expression(&written, table, &self.catalog)?.bound)
        };
        let predicate = text.predicate.as_ref().map_or(Ok(Expr::TRUE), bind)?;
        let mut evaluations = Vec::new();
        for part in text.keys() {
            if let IndexKey::Expression(sql) = &part.key {
                evaluations.push(build::not(build::is_null(build::is_null(bind(sql)?))));
            }
        }
        let check = Check::of_index(name.to_owned(), predicate, Expr::all(evaluations));
        let is_needed = check.condition.is_deterministic() && may_fail(&check.condition);
        if is_needed || table.checks.iter().any(|check| check.name == name) {
            let checks = &mut self.revise(id).checks;
            checks.retain(|check| check.name != name);
            checks.extend(is_needed.then_some(check));
        }
        Ok(is_needed)
    }
}
