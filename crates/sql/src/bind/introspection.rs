//! What drivers ask about the language itself when they connect.
//!
//! Invariant: the keywords are the parser's own, so a driver quotes just what has to be quoted.

use std::sync::LazyLock;

use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{KeywordKind, Token};
use tributary_schema::{Field, Rel};
use tributary_value::{Expr, Type, Value};

use super::from::Named;
use super::scope::Scope;
use crate::ast::{self, N, Node, pg};

/// Past the number of the parser's last token.
const TOKENS: i32 = 1024;

/// `pg_get_keywords()`.
pub(super) fn keywords() -> Named {
    static ROWS: LazyLock<Vec<Vec<Expr>>> =
        LazyLock::new(|| (0..TOKENS).filter_map(keyword).collect());
    let columns = [
        ("word", Type::Text),
        ("catcode", Type::Char),
        ("barelabel", Type::Bool),
        ("catdesc", Type::Text),
        ("baredesc", Type::Text),
    ];
    let fields = columns.map(|(name, ty)| Field { name: name.into(), ty, modifier: -1 });
    let rel = Rel::Values { rows: ROWS.clone(), width: fields.len() };
    Named { rel, scope: Scope::of_fields("pg_get_keywords", fields) }
}

fn keyword(token: i32) -> Option<Vec<Expr>> {
    let word = Token::try_from(token).ok()?.as_str_name().trim_end_matches("_P").to_lowercase();
    let (code, kind) = match pg_query::scan_tokens(&word).ok()?.first()?.keyword_kind() {
        KeywordKind::NoKeyword => return None,
        KeywordKind::UnreservedKeyword => ("U", "unreserved"),
        KeywordKind::ColNameKeyword => ("C", "unreserved (cannot be function or type name)"),
        KeywordKind::TypeFuncNameKeyword => ("T", "reserved (can be function or type name)"),
        KeywordKind::ReservedKeyword => ("R", "reserved"),
    };
    // These two would parse as operators.
    let is_bare = !matches!(&*word, "isnull" | "notnull")
        && crate::parse(&format!("SELECT 1 {word}")).is_ok();
    let label = if is_bare { "can be bare label" } else { "requires AS" };
    let row: [Value; 5] = [word.into(), code.into(), is_bare.into(), kind.into(), label.into()];
    Some(row.map(Expr::Const).into())
}

/// Drivers find the array types by `typinput = 'array_in(cstring,oid,integer)'::regprocedure`. The catalogs
/// give functions by name, so this gives the comparison with the name. Any other `regprocedure` is refused.
pub(super) fn by_function_name(comparison: &pg::AExpr) -> Option<Box<Node>> {
    let N::TypeCast(cast) = comparison.rexpr.as_ref()?.node.as_ref()? else { return None };
    let is_meant = ast::names(&cast.type_name.as_ref()?.names).pop() == Some("regprocedure")
        && matches!(ast::names(&comparison.name).pop(), Some("=" | "<>"))
        && super::expr::column_name(comparison.lexpr.as_ref()?) == "typinput"
        && ast::word(cast.arg.as_ref()?)?.replace(' ', "") == "array_in(cstring,oid,integer)";
    is_meant.then(|| {
        let val = Some(Val::Sval(pg::String { sval: "array_in".into() }));
        let name = Node {
            node: Some(N::AConst(pg::AConst { val, isnull: false, location: cast.location })),
        };
        Node {
            node: Some(N::AExpr(Box::new(pg::AExpr {
                rexpr: Some(name.into()),
                ..comparison.clone()
            }))),
        }
        .into()
    })
}
