//! ICU collations. One that is written on a sort key, or on a side of an inequality, makes a sort key of the text there.
//!
//! Invariant: anywhere else it is refused, since a value does not carry its collation along.

use tributary_value::{CollateOp, Expr, Function, SqlResult, Type, Value};

use super::Binder;
use super::types::Typed;
use crate::ast::{self, N, Node, required};
use crate::error::bail;
use crate::needs::Feature;

/// What `node` has beneath any `COLLATE "…-x-icu"`, and that collation's locale.
pub(super) fn uncollated(node: &Node) -> SqlResult<(&Node, Option<&str>)> {
    let Some(N::CollateClause(clause)) = &node.node else { return Ok((node, None)) };
    let name = ast::builtin_name(&clause.collname)?;
    match name.strip_suffix("-x-icu").or((name == "unicode").then_some("und")) {
        None => Ok((node, None)),
        Some(locale) if CollateOp::is_locale(locale) => Ok((required(&clause.arg)?, Some(locale))),
        Some(_) => {
            bail!(UNDEFINED_OBJECT, "collation \"{name}\" for encoding \"UTF8\" does not exist")
        }
    }
}

impl Binder<'_> {
    /// An entry of an `ORDER BY`, if it has such a collation.
    pub(super) fn collated_key(&mut self, node: &Node) -> SqlResult<Option<Typed>> {
        let (text, Some(locale)) = uncollated(node)? else { return Ok(None) };
        let text = self.expr(text)?;
        self.sort_key(text, locale).map(Some)
    }

    /// The sides of an operator, as sort keys if it is an inequality and one of them has such a collation.
    pub(super) fn collated_operands(
        &mut self,
        name: &str,
        sides: [&Node; 2],
    ) -> SqlResult<[Typed; 2]> {
        let [(left, first), (right, second)] = [uncollated(sides[0])?, uncollated(sides[1])?];
        let Some(locale) = first.or(second).filter(|_| matches!(name, "<" | "<=" | ">" | ">="))
        else {
            return Ok([self.expr(sides[0])?, self.expr(sides[1])?]);
        };
        let is_collated = |it: &Node| matches!(it.node, Some(N::CollateClause(_)));
        if second.is_some_and(|it| it != locale) || is_collated(left) || is_collated(right) {
            return crate::error::unsupported("two collations in one comparison");
        }
        let [left, right] = [self.expr(left)?, self.expr(right)?];
        Ok([self.sort_key(left, locale)?, self.sort_key(right, locale)?])
    }

    fn sort_key(&mut self, text: Typed, locale: &str) -> SqlResult<Typed> {
        if !(text.ty.is_string() || text.ty == Type::Unknown) {
            return crate::error::unsupported(format_args!("an ICU collation of type {}", text.ty));
        }
        // A server's own library may be of another version.
        self.note(|notes| notes.add(Feature::Unsurveyed));
        let args = vec![self.coerce(text, Type::Text)?, Expr::Const(Value::text(locale))];
        Ok(Typed::new(Expr::Call(Function::Collate(CollateOp::Icu), args), Type::Bytea))
    }
}
