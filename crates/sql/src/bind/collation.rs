//! ICU collations. One is written on a text, and passes through `lower` and `upper`, whose letters it decides.
//! It makes a sort key of the text in an `ORDER BY` or an inequality, and folds both sides of an `ILIKE`.
//!
//! Invariant: a value does not carry its collation along. So one is taken only where it is used up, or where nothing
//! that could depend on it follows: in a test of equality, in what is stored, and in a statement's own result.

use tributary_value::{CollateOp, Expr, Function, SqlResult, Type, Value};

use super::Binder;
use super::types::Typed;
use crate::ast::{self, N, Node, pg, required};
use crate::error::{At, bail, refuse, unsupported};
use crate::needs::Feature;

/// The locale of the ICU collation that `node` has.
fn locale_of(node: &Node) -> SqlResult<Option<&str>> {
    let Some(N::CollateClause(clause)) = &node.node else {
        return change_of_case(node).map_or(Ok(None), |(_, text)| locale_of(text));
    };
    let name = ast::builtin_name(&clause.collname)?;
    match name.strip_suffix("-x-icu").or((name == "unicode").then_some("und")) {
        Some(locale) if !CollateOp::is_locale(locale) => {
            bail!(UNDEFINED_OBJECT, "collation \"{name}\" for encoding \"UTF8\" does not exist")
        }
        locale => Ok(locale),
    }
}

/// If it is a plain call of `lower` or `upper`: which, and of what.
fn change_of_case(node: &Node) -> Option<(CollateOp, &Node)> {
    let Some(N::FuncCall(call)) = &node.node else { return None };
    let pg::FuncCall {
        over: None,
        agg_filter: None,
        agg_distinct: false,
        func_variadic: false,
        ..
    } = &**call
    else {
        return None;
    };
    match (ast::builtin_name(&call.funcname).ok()?, &call.args[..], &call.agg_order[..]) {
        ("lower", [text], []) => Some((CollateOp::Lower, text)),
        ("upper", [text], []) => Some((CollateOp::Upper, text)),
        _ => None,
    }
}

/// Whether it changes a text's case by an ICU collation. Unlike a bare `COLLATE`, that still shows once it is bound.
pub(super) fn is_recased(node: &Node) -> SqlResult<bool> {
    Ok(change_of_case(node).is_some() && locale_of(node)?.is_some())
}

/// The locale that all of `nodes` are compared in.
fn shared_locale<'a>(nodes: impl Iterator<Item = &'a Node>) -> SqlResult<Option<&'a str>> {
    let (mut locales, mut has_other) = (Vec::new(), false);
    for node in nodes {
        let locale = locale_of(node)?;
        has_other |= locale.is_none() && matches!(node.node, Some(N::CollateClause(_)));
        locales.extend(locale);
    }
    locales.dedup();
    refuse(&[(locales.len() > usize::from(!has_other), "two collations in one comparison")])?;
    Ok(locales.pop())
}

/// The sort key of an output that [is recased](is_recased), which an `ORDER BY` has named.
pub(super) fn key_of_output(output: &Expr) -> Option<Expr> {
    let Expr::Call(Function::Collate(CollateOp::Lower | CollateOp::Upper), args) = output else {
        return None;
    };
    Some(Expr::Call(Function::Collate(CollateOp::Icu), vec![output.clone(), args[1].clone()]))
}

/// Whether it is the sort key of a text that is recased.
pub(super) fn sorts_recased(key: &Expr) -> bool {
    matches!(key, Expr::Call(Function::Collate(CollateOp::Icu), args) if key_of_output(&args[0]).is_some())
}

impl Binder<'_> {
    /// An expression that may have an ICU collation, for a place where nothing more depends on that.
    pub(super) fn collated(&mut self, node: &Node) -> SqlResult<Typed> {
        let Some(locale) = locale_of(node)? else { return self.expr(node) };
        // A server's own library may be of another version.
        self.note(|notes| notes.add(Feature::Unsurveyed));
        match (change_of_case(node), &node.node) {
            (Some((op, text)), _) => {
                self.collated(text).and_then(|it| self.by_locale(op, it, locale))
            }
            (None, Some(N::CollateClause(clause))) => {
                self.collated(required(&clause.arg)?).and_then(check_text)
            }
            _ => unreachable!("nothing else has a locale"),
        }
        .at(ast::location(node))
    }

    /// An entry of an `ORDER BY`, if it has such a collation.
    pub(super) fn collated_key(&mut self, node: &Node) -> SqlResult<Option<Typed>> {
        let Some(locale) = locale_of(node)? else { return Ok(None) };
        let text = self.collated(node)?;
        self.by_locale(CollateOp::Icu, text, locale).map(Some)
    }

    /// The operator that does the work of `name`, and its sides.
    pub(super) fn collated_operation<'n>(
        &mut self,
        name: &'n str,
        sides: [&Node; 2],
    ) -> SqlResult<(&'n str, [Typed; 2])> {
        let op = match name {
            "<" | "<=" | ">" | ">=" => Some(CollateOp::Icu),
            "~~*" | "!~~*" => Some(CollateOp::Lower),
            "=" | "<>" | "~~" | "!~~" => None,
            _ => return Ok((name, [self.expr(sides[0])?, self.expr(sides[1])?])),
        };
        let locale = shared_locale(sides.into_iter())?;
        let [left, right] = [self.collated(sides[0])?, self.collated(sides[1])?];
        let Some((op, locale)) = op.zip(locale) else { return Ok((name, [left, right])) };
        // A pattern sees the padding, which a cast to text takes off.
        let is_padded = op == CollateOp::Lower && left.ty == Type::Bpchar;
        refuse(&[(is_padded, "ILIKE of type character with an ICU collation")])?;
        let sides = [self.by_locale(op, left, locale)?, self.by_locale(op, right, locale)?];
        Ok((name.trim_end_matches('*'), sides))
    }

    /// The rows of an `IN` list, after that of its subject.
    pub(super) fn collated_rows(
        &mut self,
        subject: &Node,
        list: &[Node],
    ) -> SqlResult<Vec<Vec<Typed>>> {
        let nodes = [subject].into_iter().chain(list);
        match shared_locale(nodes.clone())? {
            Some(_) => nodes.map(|node| Ok(vec![self.collated(node)?])).collect(),
            None => nodes.map(|node| self.row(node)).collect(),
        }
    }

    fn by_locale(&mut self, op: CollateOp, text: Typed, locale: &str) -> SqlResult<Typed> {
        let args =
            vec![self.coerce(check_text(text)?, Type::Text)?, Expr::Const(Value::text(locale))];
        let ty = if op == CollateOp::Icu { Type::Bytea } else { Type::Text };
        Ok(Typed::new(Expr::Call(Function::Collate(op), args), ty))
    }
}

fn check_text(value: Typed) -> SqlResult<Typed> {
    match value.ty.is_string() || value.ty == Type::Unknown {
        true => Ok(value),
        false => unsupported(format_args!("an ICU collation of type {}", value.ty)),
    }
}
