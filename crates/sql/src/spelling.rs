//! Expressions and names as text, and back.

use pg_query::protobuf::{KeywordKind, LimitOption, SetOperation};
use tributary_value::{SqlError, SqlResult};

use crate::ast::{N, Node, each, pg, required};
use crate::parse::{Syntax, parse};

/// What makes a statement of an expression, so that it can be parsed.
pub(crate) const EXPRESSION_START: &str = "SELECT ";

pub(crate) fn write_expression(node: &Node) -> SqlResult<String> {
    let target = pg::ResTarget { val: Some(Box::new(node.clone())), ..Default::default() };
    let select = pg::SelectStmt {
        target_list: vec![Node { node: Some(N::ResTarget(Box::new(target))) }],
        limit_option: LimitOption::Default.into(),
        op: SetOperation::SetopNone.into(),
        ..Default::default()
    };
    let text = N::SelectStmt(Box::new(select)).deparse(Default::default());
    let text = text.map_err(|error| SqlError::internal(error.to_string()))?;
    Ok(text.trim_start_matches(EXPRESSION_START).to_owned())
}

pub(crate) fn fits_default(sql: &str) -> bool {
    parse(&format!("CREATE TABLE t (c int DEFAULT {sql})")).is_ok()
}

pub(crate) fn read_expression(sql: &str) -> SqlResult<Node> {
    let parsed = parse(&format!("{EXPRESSION_START}{sql}"))?.pop();
    let Syntax::Postgres(N::SelectStmt(select)) = &*required(&parsed)?.syntax else {
        unreachable!("the text starts with SELECT")
    };
    let first = each!(ResTarget, select.target_list).find_map(|target| target.val.as_deref());
    required(&first).map(|node| (*node).clone())
}

/// An identifier in double quotes, if it needs them.
pub fn quoted(name: &str) -> String {
    let is_plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name.starts_with(|first: char| !first.is_ascii_digit());
    let is_free = || {
        pg_query::scan_tokens(name).is_ok_and(|tokens| {
            tokens.iter().all(|token| {
                matches!(
                    token.keyword_kind(),
                    KeywordKind::NoKeyword | KeywordKind::UnreservedKeyword
                )
            })
        })
    };
    if is_plain && is_free() {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}
