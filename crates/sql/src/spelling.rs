//! Expressions as text and back, for what the catalog keeps in [`tributary_schema::Texts`].

use pg_query::protobuf::{LimitOption, SetOperation, Token};
use tributary_value::{SqlError, SqlResult};

use crate::ast::{N, Node, each, pg, required};
use crate::parse::{Syntax, parse, scan};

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
    Ok(text.trim_start_matches("SELECT ").to_owned())
}

pub(crate) fn read_expression(sql: &str) -> SqlResult<Node> {
    let parsed = parse(&format!("SELECT {sql}"))?.pop();
    let Syntax::Postgres(N::SelectStmt(select)) = &*required(&parsed)?.syntax else {
        unreachable!("the text starts with SELECT")
    };
    let first = each!(ResTarget, select.target_list).find_map(|target| target.val.as_deref());
    required(&first).map(|node| (*node).clone())
}

pub(crate) fn write_column(name: &str) -> SqlResult<String> {
    let fields = vec![Node { node: Some(N::String(pg::String { sval: name.to_owned() })) }];
    write_expression(&Node { node: Some(N::ColumnRef(pg::ColumnRef { fields, location: -1 })) })
}

/// Renames a column in what [`write_expression`] gave.
pub(crate) fn rename_column(sql: &mut String, old: &str, new: &str) -> SqlResult<()> {
    let (old, new, tokens) = (write_column(old)?, write_column(new)?, scan(sql)?);
    let kind = |at: usize| tokens.get(at).map(|token| token.token());
    for (at, token) in tokens.iter().enumerate().rev() {
        let range = token.start as usize..token.end as usize;
        let is_type = kind(at.wrapping_sub(1)) == Some(Token::Typecast);
        let is_prefix = matches!(kind(at + 1), Some(Token::Ascii40 | Token::Ascii46));
        if sql[range.clone()] == old && !is_type && !is_prefix {
            sql.replace_range(range, &new);
        }
    }
    Ok(())
}
