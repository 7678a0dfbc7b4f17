//! Expressions as text and back, for what the catalog keeps in [`tributary_schema::Texts`].

use pg_query::protobuf::{KeywordKind, LimitOption, SetOperation, Token};
use tributary_value::wire::{self, Format};
use tributary_value::{Element, SqlError, SqlResult, Type, Zone};

use crate::ast::{self, N, Node, each, pg, required};
use crate::error::refuse;
use crate::parse::{Syntax, parse, scan};

/// Each of these may take binding the whole definition again.
const MOST_TRIED_LITERALS: usize = 100;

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

/// For after `DEFAULT`, where some expressions need parentheses that they do not need elsewhere.
pub(crate) fn enclose_default(sql: String) -> SqlResult<String> {
    let collates = matches!(read_expression(&sql)?.node, Some(N::CollateClause(_)));
    Ok(if fits_default(&sql) && !collates { sql } else { format!("({sql})") })
}

pub(crate) fn fits_default(sql: &str) -> bool {
    parse(&format!("CREATE TABLE t (c int DEFAULT {sql})")).is_ok()
}

/// Gives an offset to each `timestamptz` literal that was read in UTC for lack of one, so that `sql`
/// means the same in any zone. Only binding tells those from other strings that look like dates,
/// so `means_the_same` is asked about each new text.
pub(crate) fn with_offsets(sql: &str, means_the_same: impl Fn(&str) -> bool) -> SqlResult<String> {
    let strings = scan(sql)?.into_iter().filter(|token| token.token() == Token::Sconst);
    let ranges = strings.map(|token| token.start as usize..token.end as usize);
    let edits: Vec<_> =
        ranges.filter_map(|at| Some((with_offset(&sql[at.clone()])?, at))).collect();
    let mut text = sql.to_owned();
    edits.iter().rev().for_each(|(literal, at)| text.replace_range(at.clone(), literal));
    if means_the_same(&text) {
        return Ok(text);
    }
    let construct = "a definition with so many timestamptz literals that have no offset";
    refuse(&[(edits.len() > MOST_TRIED_LITERALS, construct)])?;
    Ok(edits.into_iter().rev().fold(sql.to_owned(), |text, (literal, at)| {
        let edited = [&text[..at.start], &literal, &text[at.end..]].concat();
        if means_the_same(&edited) { edited } else { text }
    }))
}

fn with_offset(literal: &str) -> Option<String> {
    let text = ast::word(&read_expression(literal).ok()?)?;
    let types = [Type::Timestamptz, Type::Array(Element::Timestamptz)];
    let ty = types.into_iter().find(|ty| Zone::matters_to(&text, *ty))?;
    let value = wire::read(text.as_bytes(), ty, Format::Text).ok()?;
    Some(format!("'{}'", wire::to_text(&value, ty)?))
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

/// Renames a column in what [`write_expression`] gave.
pub(crate) fn rename_column(sql: &mut String, old: &str, new: &str) -> SqlResult<()> {
    let (old, new, tokens) = (write_column(old)?, write_column(new)?, scan(sql)?);
    let kind = |at: usize| tokens.get(at).map(|token| token.token());
    for (at, token) in tokens.iter().enumerate().rev() {
        let range = token.start as usize..token.end as usize;
        let is_other = matches!(kind(at.wrapping_sub(1)), Some(Token::Typecast | Token::Collate));
        let is_prefix = matches!(kind(at + 1), Some(Token::Ascii40 | Token::Ascii46));
        if sql[range.clone()] == old && !is_other && !is_prefix {
            sql.replace_range(range, &new);
        }
    }
    Ok(())
}

/// Renames the table that qualifies columns in what [`write_expression`] gave.
pub(crate) fn rename_table(sql: &mut String, old: &str, new: &str) -> SqlResult<()> {
    let (old, new, tokens) = (write_column(old)?, write_column(new)?, scan(sql)?);
    let kind = |at: usize| tokens.get(at).map(|token| token.token());
    for (at, token) in tokens.iter().enumerate().rev() {
        let range = token.start as usize..token.end as usize;
        let is_schema = kind(at.wrapping_sub(1)) == Some(Token::Typecast)
            || matches!(kind(at + 3), Some(Token::Ascii40 | Token::Ascii46));
        if sql[range.clone()] == old && kind(at + 1) == Some(Token::Ascii46) && !is_schema {
            sql.replace_range(range, &new);
        }
    }
    Ok(())
}
